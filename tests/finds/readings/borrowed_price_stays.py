#!/usr/bin/env python3
"""Undated use waits for a first price, and takes one that is dated ahead. An undated price that comes sooner leaves it at that.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control the two prices come in the other order.
"""

from lib import *


def scenario() -> int:
    sources = [{"name": "spot", "starts_empty": True}, {"name": "meter"}]
    cluster = Cluster({"sources": sources, "reactors": [reactor("bill", "bill", ["spot", "meter"])]})
    soon = cluster.now() + 55_000
    cluster.write([update("meter", 5)])
    for price in [update("spot", 10, soon), update("spot", 20)][:: -1 if CONTROL else 1]:
        time.sleep(0.01)
        cluster.write([price])
    if cluster.now() >= soon:
        raise CannotRun("the prices came too late")
    return verdict(("5 units at the next good price", 100, cluster.read()["bill"]))


main(scenario)
