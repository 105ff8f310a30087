#!/usr/bin/env python3
"""A float bill shows an error for a while. Its `so_far` then counts the rounding of the bill's values as growth.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control there is no error.
"""

from lib import *


def scenario() -> int:
    cluster = Cluster(
        {
            "sources": [{"name": "spot", "initial": 1}, {"name": "meter", "type": "float"}],
            "reactors": [
                reactor("price", "sum", ["spot", "spot"]),
                reactor("bill", "bill", ["price", "meter"]),
                reactor("year", "so_far", ["bill"], zone="UTC", period="year"),
            ],
        }
    )
    then = cluster.now()
    cluster.write([update("meter", 1e20, then - 400 * DAY)])
    cluster.write([update("spot", 1 if CONTROL else 2**63 - 1), update("meter", 3, then - 1)])
    cluster.write([update("spot", 1)])
    return verdict(("this year's bill", 6, cluster.read()["year"]))


main(scenario)
