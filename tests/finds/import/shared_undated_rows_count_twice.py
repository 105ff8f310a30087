#!/usr/bin/env python3
"""Two files have a row without a time in common. The manual says that it counts for each, since nothing tells it from an equal row.

The control gives the rows their times, and it counts once.
"""

from lib import *

with node():
    for name, values in ("a.csv", [1, 2]), ("b.csv", [4, 2]):
        rows = "".join(f"m,{value},{f'2026-01-01T0{value}:00Z' * CONTROL}\n" for value in values)
        command("import", file(name, "source,value,time\n" + rows)).check_returncode()
    total = call("/v1/read?signals=total")["values"]["total"]
expected = 7 if CONTROL else 9
print(f"expected {expected}, got {total}")
sys.exit(total != expected)
