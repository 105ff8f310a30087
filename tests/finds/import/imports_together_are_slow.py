#!/usr/bin/env python3
"""32 daily files of 200 events that do not overlap are imported 16 at a time.
It shows if that takes over twice as long as with --all-new, which tries no events first. With --control both have --all-new.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib import *

GRAPH["sources"][0]["merge"] = "sum"


def load(day, *flags):
    rows = "".join(f"m,1,{1767225600000 + day * 86_400_000 + n * 400_000}\n" for n in range(200))
    command("import", file(f"{day}.csv", "source,value,time\n" + rows), *flags).check_returncode()


def seconds(first, *flags):
    start = time.time()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda day: load(day, *flags), range(first, first + 32)))
    return time.time() - start


with node():
    free, plain = seconds(0, "--all-new"), seconds(32, *["--all-new"] * CONTROL)
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"{plain:.1f} s, and {free:.1f} s with --all-new; {total} of 12800 count")
sys.exit(plain > 2 * free)
