#!/usr/bin/env python3
"""After two bad readings, 0 and 65535, a `register` counts the meter's whole dial as use when its true readings come back.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control they are 0 and 5, and are taken back.
"""

from lib import *


def scenario():
    cluster = Cluster({"sources": [{"name": "meter"}], "reactors": [reactor("used", "register", ["meter"])]})
    dial, start = [1_000_000, 1_000_010, 0, 5 if CONTROL else 65_535, 1_000_020, 1_000_030], cluster.now() - DAY
    for n, value in enumerate(dial):
        cluster.write([update("meter", value, start + n * HOUR)])
    return verdict((f"used by {dial}", 30, cluster.read("used")["used"]))


main(scenario)
