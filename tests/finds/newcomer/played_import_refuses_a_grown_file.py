"""`import --play` refuses, for good, a file that has only grown at its end. The control imports without --play."""

from lib import *

GRAPH = {"sources": [{"name": "sold", "merge": "sum"}]}
ROWS = [f"sold,{key},10,2026-01-05T06:00:00Z\n" for key in range(5)] + ["sold,0,10,2026-01-05T06:15:00Z\n"]
flags = [] if CONTROL else ["--play"]

with cluster(GRAPH, 1):
    must("import", file("sales.csv", "source,key,value,time\n" + "".join(ROWS[:3])), *flags)
    grown = file("sales.csv", "source,key,value,time\n" + "".join(ROWS))
    runs = [command("import", grown, *it) for it in (flags, [])]
    print(runs[0].stdout + runs[0].stderr, end="")
    total = value("sold")
verdict(total != 60, f"expected 60, got {total}; the second and third runs ended with {[it.returncode for it in runs]}")
