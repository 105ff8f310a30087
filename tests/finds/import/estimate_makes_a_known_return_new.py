#!/usr/bin/env python3
"""An export with the actual rows 5, 7, 5 for a reading is imported, and 7 is written by hand. The next export has the same
three rows, and also the estimate that came before them. The manual: the write stands, as "an earlier import had those three rows".
Control: the second export has no estimate.

--ignored: a file with an actual 5 is imported, and 7 is written by hand. The next file has that 5, an estimate of 7 that never stood,
since an actual outranks it, and the 5 again. Control: no estimate.
--later: as --ignored, but it is one log that grows. Its import leaves the 7. A later edit of another row then brings the 5 back.
"""

# Also: --ignored
# Also: --later
from lib import *

AT = "2026-01-01T00:00:00Z"


def total():
    return call("/v1/read?signals=total")["values"]["total"]


def load(name, values, head=""):
    rows = "".join(
        f"m,{abs(it)},{AT},{'estimated' if it < 0 else 'actual'}\n" for it in values if it > 0 or not CONTROL
    )
    done = command("import", file(name, "source,value,time,quality\n" + head + rows))
    print(name, values, "->", done.returncode, done.stdout.strip(), done.stderr.strip(), "; total", total())


with node():
    expected = 7
    if "--later" in sys.argv:
        head = "m,%d,2025-12-31T00:00:00Z,actual\n"
        load("a.csv", [5], head % 100)
        command("write", "m", 7, "--at", AT).check_returncode()
        load("a.csv", [5, -7, 5], head % 100)
        load("a.csv", [5, -7, 5], head % 200)
        expected = 207
    else:
        first, second = ([5], [5, -7, 5]) if "--ignored" in sys.argv else ([5, 7, 5], [-7, 5, 7, 5])
        load("a.csv", first)
        command("write", "m", 7, "--at", AT).check_returncode()
        load("b.csv", second)
    got = total()
print(f"expected {expected}, got {got}")
sys.exit(got != expected)
