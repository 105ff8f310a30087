#!/usr/bin/env python3
"""One corrected update of a fee holds a standard `bill` of 169 meters and 30 days for well over 2 s. The price has 31 signals
and the bill 486,720 amounts, both within the documented limits.

Needs Python 3.9+ and a minute. Usage: SCRIPT PROGRAM [--control]. In the control the fee is right from the start.
PARTS (28) is the number of hourly prices in the sum, up to 29.
"""

from lib import *

PARTS, METERS, DAYS = int(os.environ.get("PARTS", 28)), 169, 30


def scenario():
    parts = [f"spot/{n}" for n in range(PARTS)]
    cluster = Cluster(
        {
            "sources": [{"name": name, "type": "float"} for name in parts + ["fee"]]
            + [{"name": "tx", "type": "float", "merge": "sum_by_key"}],
            "reactors": [
                reactor("grid", "tariff", zone="Europe/Oslo", price=1),
                reactor("price", "sum", ["grid", "fee"] + parts),
                reactor("bill", "bill", ["price", "tx"]),
                reactor("invoice", "close", ["bill"], zone="Europe/Oslo", period="month"),
            ],
        }
    )
    start = (cluster.now() // HOUR - 24 * DAYS - 1) * HOUR
    cluster.write(
        [update("fee", 3 if CONTROL else 2, start)]
        + [update(name, hour % 8 / 4, start + hour * HOUR) for name in parts for hour in range(24 * DAYS)]
    )
    for first in range(0, 96 * DAYS, 48):
        cluster.write(
            [update("tx", 0.25, start + n * QUARTER, key) for n in range(first, first + 48) for key in range(METERS)]
        )
        before = cluster.read("bill")
    print("before the correction:", before, cluster.status()["quarantined"])
    cluster.write([update("fee", 3, start)])
    began = time.time()
    got = cluster.read("bill")["bill"]
    waited = time.time() - began
    return verdict(
        ("bill", METERS * sum(1 + 3 + PARTS * (hour % 8) / 4 for hour in range(24 * DAYS)), got),
        ("quarantined", [], cluster.status()["quarantined"]),
        (f"the read after it, which took {waited:.1f} s, is answered within 2 s", True, waited <= 2),
    )


main(scenario)
