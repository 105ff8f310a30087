#!/usr/bin/env python3
"""The nodes' clocks were six hours ahead of the meters', and are mended. A `window` then drops a late reading, and a `peak`
over a `register` keeps an increment that later readings have taken back.

Needs Python 3.9+ and faketime. Usage: SCRIPT PROGRAM [--control]. In the control the clocks were always right.
"""

from lib import *


def scenario() -> int:
    ahead_s = 0 if CONTROL else 6 * 3600
    cluster = Cluster(
        {
            "sources": [{"name": "amps"}, {"name": "dial", "remember": 1}],
            "reactors": [
                reactor("window", "window", ["amps"], ms=HOUR),
                reactor("used", "register", ["dial"]),
                reactor("peak", "peak", ["used"]),
            ],
        },
        clock=ms("2027-01-07T12:00+01:00") + 1000 * ahead_s,
    )
    cluster.offset_s -= ahead_s
    then = cluster.now() - MINUTE
    cluster.write([update("amps", 9, then)])
    cluster.restart(0, 1, 2)
    cluster.ready()
    # It counts once the cluster goes by the mended clocks, and is sent anew until then.
    end = time.time() + 30
    while cluster.read()["window"] < 1000:
        if time.time() > end:
            raise CannotRun("the clocks are not followed")
        cluster.write([update("amps", 1000, then + 1 + cluster.seq["w"])])
    before = cluster.read()["window"]
    cluster.write([update("amps", 5, then - 1), update("dial", 100, then), update("dial", 200)])
    # An undated reading stands at wave time, so these come before it.
    start = then if CONTROL else cluster.now()
    for step in range(1, 6):
        cluster.write([update("dial", 100 + step, start + step)])
    got = cluster.read()
    return verdict(("the window's rise", 5, got["window"] - before), ("peak", 95, got["peak"]))


main(scenario)
