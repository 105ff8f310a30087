#!/usr/bin/env python3
"""0.2.0 (WAVEFRONT_0_2_0) imports a file. It has grown 36 days later, after the upgrade, and is refused. Needs faketime.

A small `busy_writers` stands in for 8,192 other writers. The control comes back after 30 days.
"""

import glob
import time

import lib
from lib import *


def other_writers(prefix: str) -> None:
    for n in range(100):
        call("/v1/write", {"writer": f"{prefix}{n}", "seq": 1, "updates": []})


now, flags = int(time.time()), ["--set", "busy_writers=16"]
rows = lambda count: file("a.csv", "source,value,time\n" + "".join(f"m,1,{now - 7200 + n}\n" for n in range(count)))
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or sys.exit(2)
lib.PROGRAM = os.environ["WAVEFRONT_0_2_0"]
with node(flags=flags):
    command("import", rows(96)).check_returncode()
    other_writers("a")
lib.PROGRAM = PROGRAM
later = {"LD_PRELOAD": library[0], "FAKETIME": "+30d" if CONTROL else "+36d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
with node(later, flags):
    other_writers("b")
    done = command("import", rows(192))
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"expected a total of 192, got {total}: {done.stderr}")
sys.exit(total != 192)
