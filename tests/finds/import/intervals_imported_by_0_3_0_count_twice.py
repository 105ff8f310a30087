#!/usr/bin/env python3
"""0.3.0 (WAVEFRONT_0_3_0) imports intervals, and leaves their ends out. After the upgrade the same rows come with ends:
in the same file, in a grown one, and in an export that corrects and withdraws some. Each must count once.

In the control PROGRAM makes the first import too.
"""

import lib
from lib import *

START = 1767225600
GRAPH.update(
    sources=[{"name": "m", "merge": "sum_by_key"}, {"name": "e", "merge": "sum"}],
    reactors=[{"name": f"total/{it}", "kind": "total", "inputs": [it]} for it in "me"],
)


def imports(name: str, source: str, values: list[int | None], total: int, *flags: str) -> None:
    rows = (
        f"{source},{START + 900 * place},{START + 900 * (place + 1)},{value or ''},{'actual' if value else 'withdrawn'}\n"
        for place, value in enumerate(values)
    )
    done = command("import", file(name, "source,start,end,value,quality\n" + "".join(rows)), *flags)
    got = call(f"/v1/read?signals=total/{source}")["values"][f"total/{source}"]
    if done.returncode or got != total:
        sys.exit(f"{name} with {values}: expected {total}, got {got}; {done.stdout} {done.stderr}")


lib.PROGRAM = PROGRAM if CONTROL else os.environ["WAVEFRONT_0_3_0"]
with node():
    for source in "me":
        imports(f"{source}.csv", source, [1, 10, 100], 111)
lib.PROGRAM = PROGRAM
with node():
    for source in "me":
        imports(f"{source}.csv", source, [1, 10, 100], 111)
        imports(f"{source}.csv", source, [1, 10, 100, 1000], 1111)
    imports("copy.csv", "m", [1, 10, 100, 1000], 1111)
    imports("corrected.csv", "m", [2, 10, None, 1000], 1012)
    imports("m.csv", "m", [1, 10, 100, 1000], 1012)
    imports("m.csv", "m", [1, 10, 100, 1000], 1111, "--all-new")
