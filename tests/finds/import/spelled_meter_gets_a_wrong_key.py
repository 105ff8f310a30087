#!/usr/bin/env python3
"""A key that pandas has rounded as a float is taken as exact, and a name after a comma and a space keeps its quotes.

So two meters become one, or one becomes two. A refusal passes. The control spells them plainly.
"""

from lib import *

LONG = [12345678901234567, 12345678901234568]
with node(graph=METERS):
    rows = "".join(f"{key if CONTROL else float(key)},{DAY}T00:00Z,{n}\n" for n, key in enumerate(LONG, 1))
    floats = imports("a.csv", "meter,time,value\n" + rows)
    imports("b.csv", f"time,value,meter\n{DAY}T00:00Z,3,north\n", "--hash-keys").check_returncode()
    imports("c.csv", f'time,value,meter\n{DAY}T00:00Z,3,{"" if CONTROL else " "}"north"\n', "--hash-keys")
    got = sorted(counted())
print("readings:", got)
sys.exit(got != ([3] if floats.returncode else [1, 2, 3]))
