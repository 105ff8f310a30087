#!/usr/bin/env python3
"""The command is upgraded before the nodes, which still run 0.2.0 (WAVEFRONT_0_2_0).
A file holds a reading and its correction. The import succeeds, and the replaced value stands.

In the control the node runs PROGRAM too.
"""

import lib
from lib import *

if not CONTROL:
    lib.PROGRAM = os.environ["WAVEFRONT_0_2_0"]
rows = "source,value,time\nm,9000,2026-01-01T00:00Z\nm,1,2026-01-01T01:00Z\nm,90,2026-01-01T00:00Z\n"
with node():
    lib.PROGRAM = PROGRAM
    runs = [command("import", file("a.csv", rows)) for _ in range(2)]
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 91 or a refusal, got {got};", [(run.returncode, run.stdout + run.stderr) for run in runs])
sys.exit(got != 91 and runs[0].returncode == 0)
