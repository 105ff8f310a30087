#!/usr/bin/env python3
"""An export with 5, 7, 5 for a reading is imported, and 7 is written by hand. The next export has the same three rows,
and nothing new for that reading. The manual says that the write stands, as "an earlier import had those three rows".

By default the exports are a rolling window of a log, and an older row with 3 has dropped out. Control: it is still there.
--copy: no write. A file with 3, 5, 7, 5, 7 is imported, and then an excerpt from its middle. Control: from its start.
--lagging: a mirror of the log has 5, 7. The log is imported with 5, 7, 5, 7, and then the mirror with 5, 7, 5. Control: under a new name.
"""

# Also: --copy
# Also: --lagging
from lib import *

AT = "2026-01-01T00:00:00Z"


def load(name, values):
    done = command("import", file(name, "source,value,time\n" + "".join(f"m,{it},{AT}\n" for it in values)))
    print(name, values, "->", done.returncode, done.stdout, done.stderr)


with node():
    last = "b.csv", [3] * CONTROL + [5, 7, 5]
    if "--lagging" in sys.argv:
        load("mirror.csv", [5, 7])
        load("a.csv", [5, 7, 5, 7])
        last = "b.csv" if CONTROL else "mirror.csv", [5, 7, 5]
    elif "--copy" in sys.argv:
        load("a.csv", [3, 5, 7, 5, 7])
    else:
        load("a.csv", [3, 5, 7, 5])
        command("write", "m", 7, "--at", AT).check_returncode()
    load(*last)
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 7, got {got}")
sys.exit(got != 7)
