#!/usr/bin/env python3
"""An edit adds a 33rd source. The others then forget all but 4,000 readings, so a correction of an older one is set aside.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. The control adds a 32nd.
"""

from lib import *


def graph(sources: int) -> dict:
    return {"sources": [{"name": f"m{n}"} for n in range(sources)], "reactors": [reactor("used", "total", ["m0"])]}


def scenario() -> int:
    cluster = Cluster(graph(31 if CONTROL else 32))
    now = cluster.now()
    cluster.write([update("m0", 1, now - age * QUARTER) for age in range(5000, 0, -1)])
    cluster.apply(graph(32 if CONTROL else 33))
    cluster.restart(0, 1, 2)
    cluster.write([update("m0", 1, now)])
    cluster.write([update("m0", 100, now - 5000 * QUARTER)])
    return verdict(("the corrected total", 5100, cluster.read("used")["used"]))


main(scenario)
