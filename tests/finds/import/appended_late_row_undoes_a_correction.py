#!/usr/bin/env python3
"""A reading is corrected by hand. A late row is then appended to its file, and the next import puts the old reading back.

With --earliest that row is older than all others. The control appends a row that is not late.
"""

# Also: --earliest
from lib import *

TEXT = "source,value,time\nm,900,2026-01-01T01:00Z\nm,1,2026-01-01T03:00Z\n"
hour = 4 if CONTROL else 0 if "--earliest" in sys.argv else 2
with node():
    command("import", file("a.csv", TEXT)).check_returncode()
    command("write", "m", 9, "--at", "2026-01-01T01:00:00Z").check_returncode()
    command("import", file("a.csv", f"{TEXT}m,2,2026-01-01T0{hour}:00Z\n")).check_returncode()
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 12, got {total}")
sys.exit(total != 12)
