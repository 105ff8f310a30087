#!/usr/bin/env python3
"""0.2.0 imported dated events. After the upgrade that import is run again, and then an export that overlaps its end. The shared rows count twice.

Needs WAVEFRONT_0_2_0. In the control the new program makes the first import too.
With --not-again the first import is not run again.
"""

# Also: --not-again
import lib
from lib import *

GRAPH["sources"].append({"name": "e", "merge": "sum"})


def events(name, first, end):
    text = "source,value,time\n" + "".join(f"e,1,{1767225600000 + n * 1000}\n" for n in range(first, end))
    done = command("import", file(name, text))
    print(name, "exit", done.returncode, done.stdout, done.stderr)
    return done


lib.PROGRAM = PROGRAM if CONTROL else os.environ.get("WAVEFRONT_0_2_0") or sys.exit(2)
with node():
    events("a.csv", 0, 10).returncode and sys.exit(2)
lib.PROGRAM = PROGRAM
with node():
    if "--not-again" not in sys.argv:
        events("a.csv", 0, 10).returncode and sys.exit(2)
    is_refused = events("b.csv", 5, 15).returncode == 1 and call("/v1/read?signals=e")["values"]["e"] == 10
    command("import", TOP / "b.csv", "--imported-through", 6)
    total = call("/v1/read?signals=e")["values"]["e"]
print(f"expected a refusal and then 15; got {is_refused} and {total}")
sys.exit(total != 15 or not is_refused)
