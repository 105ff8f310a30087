#!/usr/bin/env python3
"""A bill shows its price's error in place of that of its unknown `register`, so `close` gives a statement that lacks a reading.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control the price is no error.
"""

from lib import *


def scenario() -> int:
    # With so many reactors, a register keeps 4,000 undated updates.
    others = [reactor(f"r{number}", "max", ["other"]) for number in range(8000)]
    cluster = Cluster(
        {
            "sources": [{"name": "spot", "merge": "sum_by_key"}, {"name": "dial"}, {"name": "other"}],
            "reactors": [
                reactor("used", "register", ["dial"]),
                reactor("bill", "bill", ["spot", "used"]),
                reactor("invoice", "close", ["bill"], zone="UTC", period="hour"),
                *others,
            ],
        }
    )
    then = cluster.now() // HOUR * HOUR - 2 * HOUR
    cluster.write([update("spot", 10, then - HOUR)] + [update("spot", 2**63 - 1, key=1)] * (not CONTROL))
    cluster.write([update("dial", 100, then), update("dial", 110, then + MINUTE)])
    cluster.write([update("dial", 200 + step) for step in range(4100)])
    cluster.write([update("dial", 120, then + 2 * MINUTE)])
    got = cluster.read("used,bill,invoice")
    print(got)
    if "leave_out_forgotten" not in str(got["used"]):
        raise CannotRun("the register is not unknown")
    return verdict(("the invoice", got["used"], got["invoice"]))


main(scenario)
