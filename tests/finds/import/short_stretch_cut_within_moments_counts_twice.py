#!/usr/bin/env python3
"""Ten days with two sales each, dated by the day, are imported to a `sum` source. Then comes a stretch of three days,
which lacks a sale of its first day and one of its last. It counts twice. In the control those days are whole, and it is refused.
"""

from lib import *

GRAPH["sources"][0]["merge"] = "sum"
sales = [(100 + n, 1767225600 + n // 2 * 86_400) for n in range(20)]
with node():
    for name, rows in ("all.csv", sales), ("part.csv", sales[6:12] if CONTROL else sales[7:11]):
        done = command("import", file(name, "source,value,time\n" + "".join(f"m,{v},{at}\n" for v, at in rows)))
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 2190 and a refusal, got {got} and exit {done.returncode}")
sys.exit(got != 2190)
