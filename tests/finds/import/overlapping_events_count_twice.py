#!/usr/bin/env python3
"""Two exports of dated rows for a `sum` source overlap, and the shared rows count twice. The control's do not overlap.

It passes if the second is refused with the flag that settles it. With --inside the second lies wholly within the first.
"""

# Also: --inside
from lib import *

GRAPH["sources"][0]["merge"] = "sum"
second = range(10, 15) if CONTROL else range(3, 6) if "--inside" in sys.argv else range(7, 15)
with node():
    for name, hours in ("a.csv", range(10)), ("b.csv", second):
        rows = "".join(f"m,1,2026-01-01T{hour:02}:00Z\n" for hour in hours)
        done = command("import", file(name, "source,value,time\n" + rows))
    got = call("/v1/read?signals=total")["values"]["total"], done.returncode == 1 and "--all-new" in done.stderr
expected = (15, False) if CONTROL else (10, True)
print(f"expected {expected}, got {got}")
sys.exit(got != expected)
