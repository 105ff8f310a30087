#!/usr/bin/env python3
# Needs the standard program, and 3.5 GB of disk. Usage: SCRIPT PROGRAM [--control]
# A standard `register` has 5,000 meters with a month of quarter hours each. The readings of the last quarter hour but one
# come after those of the last, in one batch. In the control they come in order.
from lib import *

METERS, READINGS = 5000, 2900


def test():
    c = Cluster([source("dials", merge="sum_by_key")], [reactor("used", "register", ["dials"])])
    start_ms = int(time.time() * 1000) - READINGS * 900_000

    def send(*steps):
        c.seq += 1
        updates = ",".join(
            f'{{"source":"dials","key":{key},"value":{10 * n},"at_ms":{start_ms + n * 900_000}}}'
            for n in steps
            for key in range(METERS)
        )
        c.must("POST", "/v1/write", f'{{"writer":"w","seq":{c.seq},"updates":[{updates}]}}', timeout=30)
        return c.read("used", seconds=60)["used"]

    for n in range(0, READINGS - 2, 6):
        used = send(*range(n, min(n + 6, READINGS - 2)))
    if isinstance(used, dict):
        raise CannotRun(f"the reactor failed before the trigger: {used}")
    for n in (READINGS - 2, READINGS - 1)[:: 1 if CONTROL else -1]:
        began, used = time.monotonic(), send(n)
        took = time.monotonic() - began
        print(f"quarter hour {n} showed after {took:.1f} s")
    print("quarantined:", c.status()["quarantined"])
    return judge(
        "whether the last batch showed within 2 s, and the value",
        (True, METERS * 10 * (READINGS - 1)),
        (took < 2, used),
    )


main(test)
