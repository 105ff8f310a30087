#!/usr/bin/env python3
"""An export has an actual 9 for a reading, and then an estimate of 7, which never stands. The next export has those rows and
an actual 7. That is left out "so as to undo no correction", though the reading never had a 7. Control: the estimate is 8.
"""

from lib import *

rows = [(9, "actual"), (8 if CONTROL else 7, "estimated"), (7, "actual")]
with node():
    for name, count in ("monday.csv", 2), ("tuesday.csv", 3):
        text = "".join(f"m,{value},2026-01-01T00:00:00Z,{quality}\n" for value, quality in rows[:count])
        done = command("import", file(name, "source,value,time,quality\n" + text))
        print(name, "->", done.returncode, done.stdout.strip(), done.stderr.strip())
    got = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 7, got {got}")
sys.exit(got != 7)
