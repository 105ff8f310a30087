#!/usr/bin/env python3
"""Behind a `register`, the `fresh` kinds hear nothing of a dial that reports an unchanged value, and keep its last rise.
With --taken-back, `fresh_sum` keeps a rise that a correction took back. With --longer, a stale meter stays so under a longer `ms`.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control the dial rises, and `ms` is long from the start.
"""
# Also: --taken-back
# Also: --longer

from lib import *


def watching(name: str, ms: int) -> dict:
    watchers = [reactor(kind, kind, [name], ms=ms) for kind in ("fresh", "fresh_sum", "stale_keys")]
    return {"sources": [{"name": "dial"}], "reactors": [reactor("used", "register", ["dial"]), *watchers]}


def is_fresh(cluster: Cluster, newest: int) -> int:
    got = cluster.read()
    return verdict(
        ("fresh", 1, got["fresh"]),
        ("fresh_sum", newest, got["fresh_sum"]),
        ("stale_keys", [], got["stale_keys"]["meters"]),
    )


def unchanged() -> int:
    cluster = Cluster(watching("used", HOUR))
    now, rise = cluster.now(), int(CONTROL)
    cluster.write([update("dial", 100, now - 3 * HOUR), update("dial", 105, now - 2 * HOUR)])
    cluster.write([update("dial", 105 + rise, now)])
    return is_fresh(cluster, rise)


def taken_back() -> int:
    cluster = Cluster(watching("used", HOUR))
    now, rise = cluster.now(), int(CONTROL)
    cluster.write([update("dial", 100, now - MINUTE), update("dial", 105, now)])
    cluster.write([update("dial", 100 + rise, now)])
    return is_fresh(cluster, rise)


def longer() -> int:
    cluster = Cluster(watching("dial", DAY if CONTROL else HOUR))
    cluster.write([update("dial", 100, cluster.now() - 2 * HOUR)])
    cluster.apply(watching("dial", 2 * DAY))
    return is_fresh(cluster, 100)


main(taken_back if "--taken-back" in sys.argv else longer if "--longer" in sys.argv else unchanged)
