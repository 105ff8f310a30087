#!/usr/bin/env python3
"""A file has a reading and a row for a `sum` source. Its reading is left out, and neither remedy that the run names puts it back.

The control's second row is a reading too.
"""

from lib import *

GRAPH["sources"].append({"name": "other", "merge": "last" if CONTROL else "sum"})

with node():
    for value in 900, 9:
        command("write", "m", value, "--at", "2026-01-01T00:00:00Z").check_returncode()
    path = file("a.csv", "source,value,time\nm,900,2026-01-01T00:00Z\nother,1,2026-01-01T01:00Z\n")
    for flags in [], ["--all-new"]:
        done = command("import", path, *flags)
        print(flags, "exit", done.returncode, done.stdout, done.stderr)
    total = call("/v1/read?signals=total")["values"]["total"]
    file("a.csv", "source,value,time,revision\nm,900,2026-01-01T00:00Z,1\nother,1,2026-01-01T01:00Z,0\n")
    revised = command("import", path)
    print("with a revision: exit", revised.returncode, revised.stdout, revised.stderr)
print(f"after --all-new: expected 900, got {total}")
sys.exit(total != 900 or done.returncode != 0)
