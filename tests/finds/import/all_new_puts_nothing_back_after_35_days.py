#!/usr/bin/env python3
"""A mixed file's reading is left out. 36 days later, when the receipts are gone, --all-new succeeds and puts nothing back.

Needs faketime. The control comes back after 30 days.
"""

import glob
from concurrent.futures import ThreadPoolExecutor

from lib import *

GRAPH["sources"].append({"name": "e", "merge": "sum"})


def other_writers(prefix):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda n: call("/v1/write", {"writer": f"{prefix}{n}", "seq": 1, "updates": []}), range(9000)))


path = file("a.csv", "source,value,time\nm,900,2026-01-01T00:00Z\ne,1,2026-01-01T01:00Z\ne,1,2026-01-01T02:00Z\n")
library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or sys.exit(2)
with node():
    for value in 900, 9:
        command("write", "m", value, "--at", "2026-01-01T00:00:00Z").check_returncode()
    print(command("import", path).stderr)
    other_writers("a")
with node({"LD_PRELOAD": library[0], "FAKETIME": "+30d" if CONTROL else "+36d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}):
    other_writers("b")
    done = command("import", path, "--all-new")
    total = call("/v1/read?signals=total")["values"]["total"]
print(f"exit {done.returncode} {done.stdout} expected 900, got {total}")
sys.exit(total != 900)
