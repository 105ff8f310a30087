#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A deterministic reactor charges whole cents for each amount that `split_sum` gives it, over two meters. Each meter
# also has a `total`. Every read of one wave must give one value, whatever else it asks for. The control has no totals.
from lib import *


def test():
    totals = [] if CONTROL else [reactor(f"total/{n}", "total", [f"meter/{n}"]) for n in (1, 2)]
    c = Cluster([source("meter/1"), source("meter/2")], [reactor("charge", "charge", ["meter/1", "meter/2"]), *totals])
    first = c.write(("meter/1", 0))["wave"]
    c.must("POST", "/v1/sinks/billing/commit", {"wave": first})
    at_ms = int(time.time() * 1000) - 60_000
    c.write(("meter/1", 500, 0, at_ms), ("meter/2", 500, 0, at_ms))
    seen = c.must("GET", "/v1/read?signals=*")
    again = [c.read(signals, wave=seen["wave"])["charge"] for signals in ("charge", "*")]
    bugs = judge(f"wave {seen['wave']}, read again alone and with all signals", [seen["values"]["charge"]] * 2, again)
    c.must_edit(sources=[source("other")])  # It makes a checkpoint.
    time.sleep(1)
    for signals in ("charge", "*"):
        frame = next(c.frames(0, f"signals={signals}&sink=billing&empty=true"))
        bugs += judge(f"the named sink's next wave, for {signals}", first + 1, frame.get("wave", frame))
    return bugs


main(test)
