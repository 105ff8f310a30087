#!/usr/bin/env python3
"""0.2.0 (WAVEFRONT_0_2_0) imports a file with 5, 7, 5 for a reading. After the upgrade 7 is written by hand,
and the next export, with the same three rows, undoes that. In the control PROGRAM makes the first import too.
"""

import lib
from lib import *

AT = "2026-01-01T00:00:00Z"
rows = "source,value,time\n" + "".join(f"m,{it},{AT}\n" for it in (5, 7, 5))
if not CONTROL:
    lib.PROGRAM = os.environ["WAVEFRONT_0_2_0"]
with node():
    command("import", file("a.csv", rows)).check_returncode()
lib.PROGRAM = PROGRAM
with node():
    command("write", "m", 7, "--at", AT).check_returncode()
    done = command("import", file("b.csv", rows))
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 7, got {got};", done.returncode, done.stdout.strip(), repr(done.stderr))
sys.exit(got != 7 or "line 4: conflict" not in done.stderr)
