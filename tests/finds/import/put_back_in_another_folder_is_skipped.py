#!/usr/bin/env python3
"""A file is imported whole, an edited copy in another folder with --only, and then the first again, to take the edit back.

The copy may have been a correction. So that run must leave it, and fail with the line and the flag that takes it back.
The control edits the file where it is.
"""

from lib import *


def run(name: str, value: int, *flags: str) -> tuple[int, int, bool]:
    text = f"source,key,value,time\nm,1,{value},2026-01-01T00:00Z\nm,2,2,2026-01-01T00:00Z\n"
    done = command("import", file(f"{name}.csv", text), *flags)
    tells = "line 2: conflict" in done.stderr and "--all-new" in done.stderr
    return done.returncode, call("/v1/read?signals=total")["values"]["total"], tells


(TOP / "copy").mkdir()
with node():
    got = [run("a", 1), run("a" if CONTROL else "copy/a", 900, "--only", "1"), run("a", 1), run("a", 1, "--all-new")]
expected = [(0, 3, False), (0, 902, False), (1, 902, True), (0, 3, False)]
print(f"expected {expected}, got {got}")
sys.exit(got != expected)
