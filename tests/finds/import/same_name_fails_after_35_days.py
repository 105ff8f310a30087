#!/usr/bin/env python3
"""A file that has grown cannot be imported under its name 36 days later, once 8,192 other writers have come. Needs faketime.

The control comes back after 30 days.
"""

import glob
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *


def rows(count):
    return file("usage.csv", "source,value,time\n" + "".join(f"m,1,{now - 7200 + n}\n" for n in range(count)))


def other_writers(prefix):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: call("/v1/write", {"writer": f"{prefix}{n}", "seq": 1, "updates": []}), range(9000)))


now = int(time.time())
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or sys.exit(2)
with node():
    command("import", rows(96))
    other_writers("a")
with node({"LD_PRELOAD": library[0], "FAKETIME": "+30d" if CONTROL else "+36d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}):
    other_writers("b")
    done = command("import", rows(192))
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected a total of 192, got {total}: {(done.stdout + done.stderr).strip()}")
sys.exit(total != 192)
