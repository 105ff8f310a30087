#!/usr/bin/env python3
"""After one reading that is dated 40 s ahead, a meter that reports five times a second is stale to `fresh_sum`,
`fresh_keys` and `stale_keys`, and an alarm on the sum goes on.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control that reading has the right time.
"""

from lib import *


def scenario():
    cluster = Cluster(
        {
            "sources": [{"name": "tx", "merge": "sum_by_key"}],
            "reactors": [reactor(kind, kind, ["tx"], ms=3000) for kind in ("fresh_sum", "fresh_keys", "stale_keys")]
            + [reactor("alarm", "threshold", ["fresh_sum"], on_below=700, off_above=800)],
        }
    )
    cluster.write(
        [update("tx", 500, cluster.now(), 1), update("tx", 500, cluster.now() + (0 if CONTROL else 40_000), 2)]
    )
    for _ in range(30):
        time.sleep(0.2)
        cluster.write([update("tx", 500, cluster.now(), key) for key in (1, 2)])
    got = cluster.read()
    return verdict(
        ("fresh_sum", 1000, got["fresh_sum"]),
        ("fresh_keys", 2, got["fresh_keys"]),
        ("stale_keys", [], got["stale_keys"]["meters"]),
        ("alarm", False, got["alarm"]),
    )


main(scenario)
