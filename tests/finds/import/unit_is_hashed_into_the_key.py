#!/usr/bin/env python3
"""--hash-keys hashes a column's unit with its meter's name. So "north (kWh)" and "north" are two meters, and both count.

A refusal passes. The control has no unit in the header.
"""

from lib import *

with node(graph=METERS):
    header, value = ("north", 2000) if CONTROL else ("north (kWh)", 2)
    imports("a.csv", f"time,{header}\n{DAY}T00:00Z,{value}\n", "--hash-keys", "--unit", "Wh")
    imports("b.csv", f"meter,time,value\nnorth,{DAY}T00:00Z,2000\n", "--hash-keys").check_returncode()
    got = counted()
print("one reading of 2000 is saved as", got)
sys.exit(got != [2000])
