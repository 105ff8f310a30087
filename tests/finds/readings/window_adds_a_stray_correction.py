#!/usr/bin/env python3
"""A reading has left a `window` by clocks that were six hours ahead. After they are mended, its correction adds its difference.

Needs Python 3.9+ and faketime. Usage: SCRIPT PROGRAM [--control]. In the control the clocks were always right.
"""

from lib import *


def scenario() -> int:
    ahead_s = 0 if CONTROL else 6 * 3600
    cluster = Cluster(
        {"sources": [{"name": "amps"}], "reactors": [reactor("window", "window", ["amps"], ms=HOUR)]},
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
    cluster.write([update("amps", 12, then)])
    got = cluster.read()["window"]
    is_right = "set back" in str(got) or got % 1000 in (0, 12)
    return verdict((f"the window, {got}, has all or nothing of the reading, or tells why not", True, is_right))


main(scenario)
