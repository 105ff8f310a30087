#!/usr/bin/env python3
"""A price of 18 signals, in which two reactors read the same 15 sources, prices readings by the wave and not by their time.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. The control has 14 sources, so 17 signals.
"""

from lib import *


def scenario():
    zones = [f"spot/{n}" for n in range(14 if CONTROL else 15)]
    cluster = Cluster(
        {
            "sources": [{"name": name} for name in zones + ["meter"]],
            "reactors": [
                reactor("high", "max", zones),
                reactor("low", "min", zones),
                reactor("price", "linear", ["high", "low"], weights=[1, 1], divisor=2),
                reactor("bill", "bill", ["price", "meter"]),
            ],
        }
    )
    start = cluster.now() - 3 * HOUR
    cluster.write([update(zone, 10, start) for zone in zones])
    cluster.write([update(zone, 40, start + HOUR) for zone in zones])
    cluster.write([update("meter", 5, start + QUARTER), update("meter", 1, start + HOUR + QUARTER)])
    return verdict(
        (f"5 units at 10 and 1 at 40, by a price of {len(zones) + 3} signals", 90, cluster.read("bill")["bill"])
    )


main(scenario)
