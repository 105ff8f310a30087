"""A `total` and a `close` read a `sum` of a dial, which is a level. An edit for all times gives that sum the register instead.
Both get all amounts again, and must show them. With --control the sum has the register from the start.
"""

from lib import *


def scenario() -> int:
    readers = [reactor("all", "total", ["net"]), reactor("days", "close", ["net"], zone="UTC", period="day")]
    reactors = [reactor("used", "register", ["dial"]), reactor("net", "sum", ["used" if CONTROL else "dial"]), *readers]
    cluster = Cluster({"sources": [{"name": "dial"}], "reactors": reactors}, nodes=1)
    today = cluster.now() // DAY * DAY
    cluster.write([update("dial", 0, today - DAY), update("dial", 100, today)])
    edit = {"reactors": [reactor("net", "sum", ["used"])]}
    cluster.call("POST", "/v1/graph", {"edit": edit, "from_ms": 0})
    cluster.write([update("dial", 110, today + 1)])
    values = cluster.read()
    return verdict(("all", 110, values["all"]), ("days", 100, values["days"].get("amount", values["days"])))


main(scenario)
