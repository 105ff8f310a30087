#!/usr/bin/env python3
"""Two files have a row without a time in common. It must count once, or the second file be refused.

The control gives the rows their times, and it counts once.
"""

from lib import *

with node():
    for name, values in ("a.csv", [1, 2]), ("b.csv", [4, 2]):
        rows = "".join(f"m,{value},{f'2026-01-01T0{value}:00Z' * CONTROL}\n" for value in values)
        done = command("import", file(name, "source,value,time\n" + rows))
    total = call("/v1/read?signals=total")["values"]["total"]
expected = 3 if done.returncode and not CONTROL else 7
print(f"expected {expected}, got {total}")
sys.exit(total != expected)
