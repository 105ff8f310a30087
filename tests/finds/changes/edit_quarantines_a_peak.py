#!/usr/bin/env python3
# Needs the standard program, and about 2 GB of memory. Usage: SCRIPT PROGRAM [--control]
# A standard `peak` over a day has 15,000 meters with a reading every five minutes. An edit gives it one more input.
# Outputs must not wait 2 s for that, and the peak must stay. With METERS=8000 they only wait.
# The control makes an edit that gives the input to another reactor.
import random

from lib import *

METERS, READINGS = int(os.environ.get("METERS", 15_000)), 280


def test():
    c = Cluster(
        [source("tx/1", merge="sum_by_key"), source("tx/2", merge="sum_by_key")],
        [reactor("peak", "peak", ["tx/1"], ms=86_400_000), reactor("load", "sum", ["tx/1"])],
    )
    rng, now_ms = random.Random(1), int(time.time() * 1000)
    for n in range(READINGS):
        c.write(*[("tx/1", rng.randrange(100_000), key, now_ms - (READINGS - n) * 300_000) for key in range(METERS)])
        before = c.read("peak")
    time.sleep(3)
    if c.status()["quarantined"] or isinstance(before["peak"], dict):
        raise CannotRun(f"the reactor failed before the edit: {before}")
    print("the edit:", c.must_edit(rewire=[{"name": "load" if CONTROL else "peak", "add": ["tx/2"]}])["plan"])
    c.write(("tx/2", 1))
    began, after = time.monotonic(), c.read("peak", seconds=60)
    took = time.monotonic() - began
    print(f"the next write showed after {took:.1f} s; quarantined:", c.status()["quarantined"])
    return judge("whether it showed within 2 s, and the peak", (True, before), (took < 2, after))


main(test)
