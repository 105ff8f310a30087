#!/usr/bin/env python3
"""A file has 5, 7, 5 for a reading. Its import is killed once that reading is saved. Then 7 is written by hand,
and the next export, with the same three rows, undoes that. In the control the first import ends.
"""

import time

from lib import *

AT = 1767225600
GRAPH["sources"].append({"name": "other"})
rows = "source,value,time\n" + "".join(f"m,{it},{AT}\n" for it in (5, 7, 5))
later = "".join(f"other,1,{AT + n}\n" for n in range(1, 10 if CONTROL else 30_000))
total = lambda: call("/v1/read?signals=total")["values"]["total"]
with node():
    run = subprocess.Popen([PROGRAM, "import", file("a.csv", rows + later), "--play", "--dir", TOP / "c"])
    while run.poll() is None and (CONTROL or total() != 5):
        time.sleep(0.01)
    run.kill()
    if (run.wait() == 0) != CONTROL or total() != 5:
        sys.exit(2)
    command("write", "m", 7, "--at", "2026-01-01T00:00:00Z").check_returncode()
    is_named = has_conflict(file("b.csv", rows))
    got = total()
print(f"expected 7, got {got}")
sys.exit(got != 7 or not is_named)
