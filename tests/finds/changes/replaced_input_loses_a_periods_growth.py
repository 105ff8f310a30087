#!/usr/bin/env python3
# Needs the standard program, and the lib of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A `sum` shows an error, as one of its inputs has no value yet. The operator makes it a `sum_known`, which needs no
# --drop-state. Its `so_far` then takes back all that it counted meanwhile. The control rewires the `sum` instead.
from lib import *


def test() -> int:
    sources = [source("meter"), source("silent", starts_empty=True)]
    year = reactor("year", "so_far", ["site"], zone="UTC", period="year")
    hour = reactor("hour", "so_far", ["site"], zone="UTC", period="hour")
    c = Cluster(sources, [reactor("used", "total", ["meter"]), reactor("site", "sum", ["used", "silent"]), year, hour])
    c.write(("meter", 150, 0, int(time.time() * 1000) - 2 * 3_600_000))
    mended = reactor("site", "sum", ["used"]) if CONTROL else reactor("site", "sum_known", ["used", "silent"])
    c.must_edit(reactors=[mended])
    return judge("150 were used two hours ago", {"site": 150, "year": 150, "hour": 0}, c.read("site,year,hour"))


main(test)
