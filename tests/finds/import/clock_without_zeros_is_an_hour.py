#!/usr/bin/env python3
"""A spreadsheet or an int column has dropped the zeros of 0015, 0115, …, 2315. 15 is then read as 15:00.

A refusal passes. The control keeps the zeros.
"""

from lib import *

with node(graph=METERS):
    rows = "".join(f"1,{DAY},{100 * hour + 15:0{4 if CONTROL else 1}},{hour}\n" for hour in range(24))
    done = imports("f.csv", "meter,date,time,value\n" + rows, "--time-zone", "UTC")
    got = counted()
print("in order of time:", got)
sys.exit(got != ([] if done.returncode else list(range(24))))
