"""Each of three subtotals gets a percentage of itself, so an amount reaches the last by eight paths.
A back-dated edit changes a percentage, and the only reading is corrected to 0. The day must have 0, and keeps a rest.
With --events, nine equal events of one wave are taken back one by one instead.
The control has two subtotals, and four paths.
"""

# Also: --events

from lib import *

LAYERS, EVENTS = 2 if CONTROL else 3, "--events" in sys.argv


def scenario() -> int:
    reactors = [reactor("sub/0", "total", ["use"])]
    for n in range(LAYERS):
        reactors += [
            reactor(f"fee/{n}", "linear", [f"sub/{n}"], weights=[(0.19, 0.07, 0.013)[n]]),
            reactor(f"sub/{n + 1}", "sum", [f"sub/{n}", f"fee/{n}"]),
        ]
    reactors.append(reactor("days", "close", [f"sub/{LAYERS}"], zone="UTC", period="day"))
    cluster = Cluster(
        {"sources": [{"name": "use", "type": "float", "merge": "sum" if EVENTS else "last"}], "reactors": reactors},
        nodes=1,
    )
    day = cluster.now() // DAY * DAY - 2 * DAY
    cluster.write([update("use", 1234.567, day + HOUR)] * (9 if EVENTS else 1))
    if EVENTS:
        for _ in range(9):
            cluster.write([update("use", -1234.567, day + HOUR)])
    else:
        edit = {"retune": [{"name": "fee/0", "params": {"weights": [0.21]}}]}
        cluster.call("POST", "/v1/graph", {"edit": edit, "from_ms": 0})
        cluster.write([update("use", 0.0, day + HOUR)])
    rows = cluster.call("GET", f"/v1/series?signal=days&from_ms={day}&to_ms={day + DAY}")["rows"]
    return verdict(("the day", 0, rows[0]["amount"]))


main(scenario)
