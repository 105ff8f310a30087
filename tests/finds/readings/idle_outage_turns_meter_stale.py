#!/usr/bin/env python3
"""A reading that waited through an outage of the cluster is stale when it comes, if no other meter was fresh before.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control, another meter was fresh.
"""

from lib import *


def scenario() -> int:
    reactors = [reactor(kind, kind, ["tx"], ms=MINUTE) for kind in ("fresh", "fresh_keys")]
    cluster = Cluster({"sources": [{"name": "tx", "merge": "sum_by_key"}], "reactors": reactors})
    cluster.write([update("tx", 500, cluster.now() - (0 if CONTROL else HOUR), 1)])
    cluster.kill(0, 1, 2)
    taken_ms = cluster.now()
    cluster.offset_s += 600
    for node in range(3):
        cluster.start(node)
    cluster.write([update("tx", 500, taken_ms, 2)])
    got = cluster.read()
    return verdict(("fresh", 1, got["fresh"]), ("fresh_keys", 1 + CONTROL, got["fresh_keys"]))


main(scenario)
