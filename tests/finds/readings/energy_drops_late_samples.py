#!/usr/bin/env python3
"""`energy` leaves out for good a dated sample of a `sum` source that is more than 8 samples late, even with `interval_ms`,
where order cannot matter. A `total` of the same source counts it.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control yesterday's samples come before today's.
"""

from lib import *


def scenario():
    cluster = Cluster(
        {
            "sources": [{"name": "kw", "merge": "sum"}],
            "reactors": [reactor("kwh", "energy", ["kw"], interval_ms=QUARTER), reactor("all", "total", ["kw"])],
        }
    )
    now = cluster.now() // QUARTER * QUARTER
    today = [update("kw", 4, now - n * QUARTER) for n in range(9, 0, -1)]
    yesterday = [update("kw", 4, now - DAY - n * QUARTER) for n in range(96, 0, -1)]
    for batch in (yesterday, today) if CONTROL else (today, yesterday):
        cluster.write(batch)
    got = cluster.read()
    print("set aside:", {it["name"]: it["count"] for it in cluster.call("GET", "/v1/set-aside")["signals"]})
    return verdict(("total", 420, got["all"]), ("energy", 105, got["kwh"]))


main(scenario)
