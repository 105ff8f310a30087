#!/usr/bin/env python3
"""After clocks that were an hour ahead are mended, readings that are taken now are in no `window` or `peak`, so alarms
on those stay off. `fresh` calls the same readings fresh.

Needs Python 3.9+ and faketime. Usage: SCRIPT PROGRAM [--control]. In the control the clocks were always right.
"""

from lib import *


def scenario():
    ahead_s = 0 if CONTROL else 3600
    cluster = Cluster(
        {
            "sources": [{"name": "amps"}],
            "reactors": [reactor(kind, kind, ["amps"], ms=MINUTE) for kind in ("window", "peak", "fresh")]
            + [reactor("alarm", "threshold", ["peak"], on_above=400, off_below=300)],
        },
        clock=ms("2027-01-07T12:00+01:00") + 1000 * ahead_s,
    )
    cluster.offset_s -= ahead_s
    cluster.restart(0, 1, 2)
    cluster.ready()
    time.sleep(2)
    cluster.write([update("amps", 900, cluster.now())])
    got = cluster.read()
    return verdict(
        ("fresh", 1, got["fresh"]),
        ("window", 900, got["window"]),
        ("peak", 900, got["peak"]),
        ("alarm", True, got["alarm"]),
    )


main(scenario)
