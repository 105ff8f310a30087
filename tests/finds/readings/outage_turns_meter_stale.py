#!/usr/bin/env python3
"""The batch that a gateway resends through an outage of the cluster turns its meter stale, and an alarm goes on.
A meter that sent nothing at all stays fresh.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. The control has the same outage and no such batch.
"""

from lib import *


def scenario():
    cluster = Cluster(
        {
            "sources": [{"name": "tx", "merge": "sum_by_key"}],
            "reactors": [reactor(kind, kind, ["tx"], ms=5000) for kind in ("fresh_sum", "fresh_keys", "stale_keys")]
            + [reactor("alarm", "threshold", ["fresh_sum"], on_below=700, off_above=800)],
        }
    )
    cluster.write([update("tx", 500, cluster.now(), key) for key in (1, 2)])
    time.sleep(0.3)
    cluster.kill(0, 1, 2)
    taken_ms = cluster.now()
    time.sleep(7)
    for node in range(3):
        cluster.start(node)
    if not CONTROL:
        cluster.write([update("tx", 500, taken_ms, 2)])
    got = cluster.read()
    return verdict(
        ("fresh_sum", 1000, got["fresh_sum"]),
        ("fresh_keys", 2, got["fresh_keys"]),
        ("stale_keys", [], got["stale_keys"]["meters"]),
        ("alarm", False, got["alarm"]),
    )


main(scenario)
