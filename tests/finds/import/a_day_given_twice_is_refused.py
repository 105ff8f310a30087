#!/usr/bin/env python3
"""Two exports that overlap by a day are joined. The day's second 00:00 is taken for a time past midnight, and no flag helps.

The control's exports do not overlap.
"""

from lib import *


def export(*days):
    rows = (f"1,{DAY + timedelta(days=day)},{hour:02}:00,1\n" for day in days for hour in range(24))
    return "meter,date,time,value\n" + "".join(rows)


with node(graph=METERS):
    imports("f.csv", export(0, 1) + (export(2) if CONTROL else export(1, 2)), "--time-zone", "UTC")
    sys.exit(sum(counted()) != 72)
