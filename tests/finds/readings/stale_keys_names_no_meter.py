#!/usr/bin/env python3
"""`stale_keys` over a `register` lists a hash in place of the meter's key.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control it reads the source.
"""

from lib import *


def scenario():
    name = "tx" if CONTROL else "used"
    cluster = Cluster(
        {
            "sources": [{"name": "tx", "merge": "sum_by_key"}],
            "reactors": [reactor("used", "register", ["tx"]), reactor("silent", "stale_keys", [name], ms=500)],
        }
    )
    for value in (1, 5):
        cluster.write([update("tx", value, key=3)])
    time.sleep(3)
    return verdict(("the stale meters", [[name, 3]], cluster.read("silent")["silent"]["meters"]))


main(scenario)
