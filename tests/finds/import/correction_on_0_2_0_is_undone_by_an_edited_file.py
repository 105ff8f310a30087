#!/usr/bin/env python3
"""On 0.2.0 (WAVEFRONT_0_2_0) an imported reading is corrected by hand. After the upgrade another row of its file is edited,
and the next import puts the old reading back. The control runs PROGRAM all the time.

0.2.0 kept no replaced values, so both rows are conflicts. One write settles the edited one.
"""

import lib
from lib import *

rows = lambda value: f"source,value,time\nm,900,2026-01-01T00:00Z\nm,{value},2026-01-01T01:00Z\n"
lib.PROGRAM = PROGRAM if CONTROL else os.environ["WAVEFRONT_0_2_0"]
with node():
    command("import", file("a.csv", rows(1))).check_returncode()
    command("write", "m", 9, "--at", "2026-01-01T00:00:00Z").check_returncode()
lib.PROGRAM = PROGRAM
with node():
    is_named = has_conflict(file("a.csv", rows(2)))
    if not CONTROL:
        command("write", "m", 2, "--at", "2026-01-01T01:00:00Z", "--revision", 1).check_returncode()
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 11, got {total}")
sys.exit(total != 11 or not is_named)
