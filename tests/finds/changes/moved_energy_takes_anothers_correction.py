#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control] [--one]
# A meter moves from `energy` a to b. A sample that a counted is corrected from 100 to 4. With `leave_out_forgotten`,
# b must go on without it, and it goes negative. With --one, a had a single sample, and b does so with no error or param.
# The control sends the sample again unchanged.
# Also: --one
from lib import *

HOUR, IS_ONE = 3_600_000, "--one" in sys.argv


def test() -> int:
    energy = lambda name, *inputs: reactor(name, "energy", ["other", *inputs], interval_ms=HOUR)
    c = Cluster([source("kw", type="float"), source("other", type="float")], [energy("a", "kw"), energy("b")])
    start = int(time.time() * 1000) - 10 * HOUR
    c.write(*[("kw", 100.0, 0, start + hour * HOUR) for hour in range(1 if IS_ONE else 5)])
    c.must_edit(reactors=[energy("a"), energy("b", "kw")])
    c.write(("kw", 1.0, 0, int(time.time() * 1000)))
    c.write(("kw", 100.0 if CONTROL else 4.0, 0, start))
    print(c.read("a,b"))
    if isinstance(c.read("b")["b"], dict):
        c.must_edit(retune=[{"name": "b", "params": {"leave_out_forgotten": True}}])
    return judge("b has had one sample of 1 kW for an hour", 1.0, c.read("b")["b"])


main(test)
