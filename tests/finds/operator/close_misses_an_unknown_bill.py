"""`close` of a `sum` of bills issues a statement without an unknown bill's amounts, and no error, if an earlier input has another error.

Usage: close_misses_an_unknown_bill.py PROGRAM [--control] [--wait]. Uses operator/lib.py. `--wait` stays until the quarter hour ends.
Bill `a` has no price yet and no usage, and bill `b` is unknown. The control lists `b` first in the sum.
"""

from lib import *


def test(program, control):
    graph = {
        "sources": [
            {"name": "new_price", "starts_empty": True},
            {"name": "spot", "initial": 10},
            {"name": "idle"},
            {"name": "meter"},
        ],
        "reactors": [
            {"name": "a", "kind": "bill", "inputs": ["new_price", "idle"]},
            {"name": "b", "kind": "bill", "inputs": ["price", "meter"]},
            {"name": "price", "kind": "count", "inputs": ["spot"]},
            {"name": "bills", "kind": "sum", "inputs": ["b", "a"] if control else ["a", "b"]},
            {
                "name": "statement",
                "kind": "close",
                "inputs": ["bills"],
                "params": {"zone": "UTC", "period": "quarter_hour"},
            },
        ]
        # They share the room for prices, so that `b` forgets.
        + [{"name": f"other/{n}", "kind": "bill", "inputs": ["idle", "idle"]} for n in range(5995)],
    }
    cluster = Cluster(program, 1).found(graph)
    first = cluster.write("gw", 1, {"source": "meter", "value": 5})
    for seq in range(2, 1600):
        cluster.write("gw", seq, {"source": "spot", "value": 10 + seq % 2})
    last = cluster.write("gw", 1600, {"source": "meter", "value": 1000, "at_ms": first["time_ms"] + 20})
    if "unknown" not in str(cluster.read("b")):
        raise CannotRun(f"the bill is not unknown: {cluster.read('b')}")
    if "--wait" in sys.argv:
        time.sleep(max(0, (last["time_ms"] // 900_000 + 1) * 900 + 2 - time.time()))
    got = cluster.read("b,bills,statement")
    if "error" not in got["statement"]:
        return f"expected the statement to wait and show the error, got {got}"


main(test)
