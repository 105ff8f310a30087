#!/usr/bin/env python3
"""A reading that is dated after a retune, but came before it, counts by the old params of its `energy` or `register`.
With --smaller, a `rollover` that is set below a meter's last reading makes its next one count as a large fall.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control the readings come after the retune, or the dial stays.
"""
# Also: --smaller

from lib import *


def graph(interval_ms: int, rollover: int) -> dict:
    return {
        "sources": [{"name": "kw"}, {"name": "dial"}],
        "reactors": [
            reactor("kwh", "energy", ["kw"], interval_ms=interval_ms),
            reactor("used", "register", ["dial"], rollover=rollover),
        ],
    }


def scenario() -> int:
    cluster = Cluster(graph(HOUR, 1000))
    now = cluster.now()
    soon = now + 55_000
    cluster.write([update("kw", 4, now - HOUR), update("dial", 990, now - HOUR)])
    early = [update("kw", 8, soon), update("dial", 1010, soon)]
    if not CONTROL:
        cluster.write(early)
    cluster.apply(graph(QUARTER, 10_000))
    if cluster.now() >= soon:
        raise CannotRun("the retune came too late")
    cluster.write(early)
    got = cluster.read()
    return verdict(("energy", 6, got["kwh"]), ("register", 20, got["used"]))


def smaller() -> int:
    cluster = Cluster(graph(HOUR, 100_000))
    cluster.write([update("dial", 48_000), update("dial", 48_010)])
    cluster.apply(graph(QUARTER, 100_000 if CONTROL else 1000))
    cluster.write([update("dial", 15), update("dial", 20)])
    return verdict(("register", 15, cluster.read()["used"]))


main(smaller if "--smaller" in sys.argv else scenario)
