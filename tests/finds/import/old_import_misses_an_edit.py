#!/usr/bin/env python3
"""36 days after their import, once the receipts are gone, files must still be told from edited ones. Needs faketime.

An unchanged file of readings undoes no correction, an edited one revises, and an edited one of other rows is refused.
The control comes back after 30 days.
"""

import glob
import time
from concurrent.futures import ThreadPoolExecutor

from lib import *


def readings(name, key, first):
    rows = "".join(f"m,{key},{value},{now - 7200 + n}\n" for n, value in enumerate([first, 1, 1]))
    return command("import", file(name, "source,key,value,time\n" + rows))


def events(*values):
    return command("import", file("events.csv", "source,key,value\n" + "".join(f"m,3,{it}\n" for it in values)))


def other_writers(prefix):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: call("/v1/write", {"writer": f"{prefix}{n}", "seq": 1, "updates": []}), range(9000)))


now = int(time.time())
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or sys.exit(2)
with node():
    readings("same.csv", 1, 900), readings("edited.csv", 2, 900), events(1, 2, 3)
    call(
        "/v1/write",
        {"writer": "w", "seq": 1, "updates": [{"source": "m", "key": 1, "value": 1, "at_ms": (now - 7200) * 1000}]},
    )
    other_writers("a")
with node({"LD_PRELOAD": library[0], "FAKETIME": "+30d" if CONTROL else "+36d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}):
    other_writers("b")
    runs = [readings("same.csv", 1, 900), readings("edited.csv", 2, 1), events(9, 2, 3, 4), events(1, 2, 3, 4)]
    got = [run.returncode for run in runs], call("/v1/read?signals=total")["values"]["total"]
expected = [0, 0, 1, 0], 16
print(f"expected {expected}, got {got}", *(run.stderr for run in runs))
sys.exit(got != expected or "differ" not in runs[2].stderr)
