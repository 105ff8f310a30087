#!/usr/bin/env python3
"""A file is imported whole, an edited copy in another folder with --only, and then the first again, to take the edit back.

The last run must take the edit back, or fail and name the flag that does. The control edits the file where it is.
"""

from lib import *

(TOP / "copy").mkdir()
with node():
    for name, value, flags in ("a", 1, []), ("a" if CONTROL else "copy/a", 900, ["--only", "1"]), ("a", 1, []):
        text = f"source,key,value,time\nm,1,{value},2026-01-01T00:00Z\nm,2,2,2026-01-01T00:00Z\n"
        done = command("import", file(f"{name}.csv", text), *flags)
        if done.returncode and "--all-new" in done.stderr and (TOP / "copy/a.csv").exists() and not flags:
            done = command("import", file("a.csv", text), "--all-new")
        done.check_returncode()
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected 3, got {total}")
sys.exit(total != 3)
