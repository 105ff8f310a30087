"""Amounts wait for a first price, and expire. An edit then adds a daily `close` from now on, which never gets them.
The first price makes the bill unknown, and the old monthly `close` with it.

keys.md: "Amounts from before a price's first reading take that reading, even if they have expired by then".
Needs faketime. The control makes no edit.
"""

from lib import *

START = ms("2027-03-03T12:00+00:00")


def keyed(name: str, kind: str, inputs: list[str], **params: object) -> dict:
    return reactor(name, kind, inputs, **params) | {"per": "meter"}


GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 5}},
    "sources": [{"name": "wh", "per": "meter"}, {"name": "price", "starts_empty": True}],
    "reactors": [keyed("bill", "bill", ["price", "wh"]), keyed("month", "close", ["bill"], zone="UTC", period="month")],
}


def scenario() -> int:
    cluster = Cluster(GRAPH, clock=START)
    cluster.write([update("wh", 10, START - days * DAY, key=7) for days in (1, 2)])
    cluster.offset_s += 30 * 86_400
    cluster.restart(0, 1, 2)
    cluster.ready()
    time.sleep(1)
    cluster.write([update("wh", 0, cluster.now() - 1000, key=7)])
    if not CONTROL:
        daily = keyed("day", "close", ["bill"], zone="UTC", period="day")
        cluster.call("POST", "/v1/graph", {"edit": {"reactors": [daily]}})
    cluster.write([update("price", 3, cluster.now() - DAY)])
    time.sleep(1)
    rows = cluster.call("GET", f"/v1/series?signal=month&key=7&from_ms={START - 3 * DAY}&to_ms={START}")["rows"]
    return verdict(("the bill", 60, cluster.read("bill")["bill"]["keys"]["7"]), ("March", 60, rows[0]["amount"]))


main(scenario)
