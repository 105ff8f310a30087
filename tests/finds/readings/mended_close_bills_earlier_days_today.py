"""A `close` of a level that dated readings move shows an error, and says to give it a running total.
Once an edit does, it states all use of the earlier days as today's, with no error. So does a `so_far`.

readings.md: every period equals what you would compute from scratch, "or else it shows an error that says why".
Needs faketime. In the control the first input is a `sum`, which is a running total.
"""

from lib import *

START = ms("2027-02-24T00:00+00:00")
# The three days have 100, 20 and 3.
DIAL = [(1, 1000), (5, 1100), (25, 1100), (30, 1120), (49, 1120), (55, 1123)]
GRAPH = {
    "sources": [{"name": "dial"}],
    "reactors": [
        reactor("used", "register", ["dial"]),
        reactor("all", "sum" if CONTROL else "sum_known", ["used"]),
        reactor("daily", "close", ["all"], zone="UTC", period="day"),
    ],
}


def scenario() -> int:
    cluster = Cluster(GRAPH, clock=START + 60 * HOUR)
    cluster.write([update("dial", value, START + hour * HOUR) for hour, value in DIAL])
    print("before the edit:", cluster.read("daily"))
    cluster.call("POST", "/v1/graph", {"edit": {"rewire": [{"name": "daily", "replace": {"all": "used"}}]}})
    cluster.offset_s += 86_400
    cluster.restart(0, 1, 2)
    cluster.ready()
    time.sleep(1)
    rows = cluster.call("GET", f"/v1/series?signal=daily&from_ms={START + 2 * DAY}&to_ms={START + 3 * DAY}")["rows"]
    amount = rows[0]["amount"]
    return 0 if isinstance(amount, dict) else verdict(("the third day", 3, amount))


main(scenario)
