#!/usr/bin/env python3
# Needs the program of reactors.rs, and up to 5 GB of memory. Usage: SCRIPT PROGRAM [--control]
# A reactor's BTreeMap grows by 50,000 rows a wave to 8 million (about 120 MB saved), and then by one row a wave. No run of
# `react` takes more than some milliseconds. The control keeps the same rows in a Table.
from lib import *


def test():
    c = Cluster([source("more", merge="sum")], [reactor("rows", "rows" if CONTROL else "plain_rows", ["more"])])
    rows, end = 0, time.monotonic() + 45
    while time.monotonic() < end:
        step = 50_000 if rows < 8_000_000 else 1
        c.write(("more", step))
        rows += step
        got = c.read("rows")["rows"]
        if got != rows:
            break
        time.sleep(0.1)
    status = c.status()
    print("checkpoint_wave", status["checkpoint_wave"], "quarantined", status["quarantined"])
    return judge("the number of rows", rows, got)


main(test)
