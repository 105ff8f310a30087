#!/usr/bin/env python3
"""A month of daily sales is imported to a `sum` source, and then a week of it that was exported at noon of its last day.
Six days count twice. In the control the last day is whole, and the file is refused.
"""

from lib import *

GRAPH["sources"][0]["merge"] = "sum"
month = [(100 + day, 1767225600 + day * 86_400) for day in range(30)]
week = month[10:16] + [(month[16][0] if CONTROL else 40, month[16][1])]
with node():
    for name, rows in ("month.csv", month), ("week.csv", week):
        done = command("import", file(name, "source,value,time\n" + "".join(f"m,{v},{at}\n" for v, at in rows)))
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 3435 and a refusal, got {got} and exit {done.returncode}")
sys.exit(got != 3435)
