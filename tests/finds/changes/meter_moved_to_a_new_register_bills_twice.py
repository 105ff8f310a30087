#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# One edit takes a meter from a `register`, and adds a new one for it. A reading from long before then comes late.
# In the control the second register is there from the start.
from lib import *

HOUR = 3_600_000


def test() -> int:
    of = lambda name, *more: reactor(name, "register", ["other", *more])
    c = Cluster([source("dial"), source("other")], [of("a", "dial"), of("all", "dial"), *[of("b")] * CONTROL])
    start = int(time.time() * 1000) - 100 * HOUR
    send = lambda *hours: c.write(*[("dial", 100_000 + 100 * hour, 0, start + hour * HOUR) for hour in hours])
    send(0, 1, *range(3, 90))
    c.must_edit(from_ms=start + 89 * HOUR, reactors=[of("a"), of("b", "dial")])
    send(90, 91)
    right = {"a": 8900, "all": 9100, "b": 200}
    wrong = judge("after the move", right, c.read("a,b,all"))
    send(2)
    return wrong + judge("after a late reading of a's time", right, c.read("a,b,all"))


main(test)
