#!/usr/bin/env python3
"""A bill that has waited for its first price for more waves than it has room for prices the rest at today's price.
It shows a wrong number and no error.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. The graph has the brief's 6,000 reactors, so the room is 1,333.
The control has 1,300 waves in place of 2,000. An error of the bill counts as right, as the documents allow it.
"""

from lib import *


def scenario():
    waves = 1300 if CONTROL else 2000
    cluster = Cluster(
        {
            "sources": [{"name": "spot", "starts_empty": True}, {"name": "meter", "merge": "sum"}, {"name": "other"}],
            "reactors": [reactor("bill", "bill", ["spot", "meter"])]
            + [reactor(f"other/{n}", "bill", ["other", "other"]) for n in range(5999)],
        }
    )
    first = cluster.write([update("meter", 1)])
    for _ in range(waves - 1):
        last = cluster.write([update("meter", 1)])
    time.sleep(0.5)
    cluster.write([update("spot", 10, first["time_ms"] - HOUR), update("spot", 40, last["time_ms"] + 100)])
    bill = cluster.read("bill")["bill"]
    print("the bill shows", bill)
    return (
        0 if isinstance(bill, dict) else verdict((f"{waves} units, all used while the price was 10", 10 * waves, bill))
    )


main(scenario)
