"""After the upgrade from 0.1.0, a bill whose price is a `linear` or a `sum_by_key` source ignores late and corrected prices.

Usage: upgraded_bill_ignores_dated_prices.py PROGRAM [--control]. Needs the program of 0.1.0 in WAVEFRONT_0_1_0, or beside
PROGRAM as `wavefront-0.1.0`. The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

GRAPH = {
    "sources": [
        {"name": "meter"},
        {"name": "spot", "initial": 10},
        {"name": "fee", "initial": 2},
        {"name": "parts", "merge": "sum_by_key"},
    ],
    "reactors": [
        {"name": "price", "kind": "linear", "inputs": ["spot", "fee"], "params": {"weights": [1, 1]}},
        {"name": "bill/linear", "kind": "bill", "inputs": ["price", "meter"]},
        {"name": "bill/by_key", "kind": "bill", "inputs": ["parts", "meter"]},
    ],
}


def test(program, control):
    cluster = Cluster(program if control else release("0.1.0"), 3).found(GRAPH)
    cluster.write("w", 1, {"source": "spot", "value": 20}, {"source": "parts", "value": 22})
    upgrade(cluster, program)
    # All prices and readings below are dated seconds after the upgrade.
    time.sleep(3)
    at_ms = now_ms() - 1000

    def price(value):
        return {"source": "spot", "value": value - 2, "at_ms": at_ms}, {
            "source": "parts",
            "value": value,
            "at_ms": at_ms,
        }

    cluster.write("w", 2, *price(100))
    cluster.write("w", 3, {"source": "meter", "value": 1000, "at_ms": at_ms + 100})
    first = cluster.read("bill/*")
    cluster.write("w", 4, *price(70))
    second = cluster.read("bill/*")
    if set(first.values()) != {100_000} or set(second.values()) != {70_000}:
        return (
            f"1000 units at a price of 100: expected 100000, got {first}\n"
            f"after the price was corrected to 70: expected 70000, got {second}"
        )


main(test)
