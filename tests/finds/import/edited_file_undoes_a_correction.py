#!/usr/bin/env python3
"""A reading is corrected by hand. Another row of its file is then edited, and the next import puts the old reading back.

The control gives the correction a revision.
With --renamed the file also has another name.
"""

# Also: --renamed
from lib import *

with node():
    for value in 1, 2:
        text = f"source,value,time\nm,900,2026-01-01T00:00Z\nm,{value},2026-01-01T01:00Z\n"
        is_named = has_conflict(file(f"{value}.csv" if "--renamed" in sys.argv else "a.csv", text))
        if value == 1:
            command("write", "m", 9, "--at", "2026-01-01T00:00:00Z", "--revision", int(CONTROL)).check_returncode()
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 11, got {total}")
sys.exit(total != 11 or is_named == CONTROL)
