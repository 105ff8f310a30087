#!/usr/bin/env python3
"""Two exports of dated rows for a `sum` source overlap, and the shared rows count twice. The control's do not overlap.

It passes if the second is refused with the flag that settles it. With --inside the second lies wholly within the first.
With --short it does too, and the first is a year long.
"""

# Also: --inside
# Also: --short
from lib import *

GRAPH["sources"][0]["merge"] = "sum"
first = range(8760 if "--short" in sys.argv else 10)
second = range(3, 6) if {"--inside", "--short"} & {*sys.argv} else range(7, 15)
second = range(len(first), len(first) + 5) if CONTROL else second
with node():
    for name, hours in ("a.csv", first), ("b.csv", second):
        rows = "".join(f"m,1,{1767225600 + 3600 * hour}\n" for hour in hours)
        done = command("import", file(name, "source,value,time\n" + rows))
    got = call("/v1/read?signals=total")["values"]["total"], done.returncode == 1 and "--all-new" in done.stderr
expected = (len(first) + 5, False) if CONTROL else (len(first), True)
print(f"expected {expected}, got {got}")
sys.exit(got != expected)
