#!/usr/bin/env python3
"""0.2.0 (WAVEFRONT_0_2_0) plays a file of 300 events of one time. After the upgrade it gains one more of that time, and is refused.
In the control PROGRAM makes the first import too.
"""

import lib
from lib import *

GRAPH["sources"].append({"name": "e", "merge": "sum"})
play = lambda rows: command("import", file("a.csv", "source,value,time\n" + "e,1,1767225600\n" * rows), "--play")
lib.PROGRAM = PROGRAM if CONTROL else os.environ["WAVEFRONT_0_2_0"]
with node():
    play(300).check_returncode()
lib.PROGRAM = PROGRAM
with node():
    done = play(301)
    got = call("/v1/read?signals=e")["values"]["e"]
print(f"expected 301, got {got};", done.stderr)
sys.exit(got != 301)
