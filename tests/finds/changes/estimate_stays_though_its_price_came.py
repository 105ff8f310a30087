#!/usr/bin/env python3
# Needs the standard program and the `lib` of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A price is once set without a date. Its history is then imported, it goes on with dates, and a bill with a fallback_price is added.
# An old reading comes, and then a price for its very millisecond. In the control the first price has a date.
from lib import *

HOUR = 3_600_000


def test() -> int:
    now = lambda: int(time.time() * 1000)
    c = Cluster([source("price"), source("meter")], [reactor("old", "bill", ["price", "meter"])])
    c.write(("price", 5, 0, now()) if CONTROL else ("price", 5))
    at_ms = now() - 5 * HOUR
    c.write(*[("price", 15 + n, 0, at_ms + n * HOUR) for n in range(-5, 5)])
    time.sleep(0.5)
    c.write(("price", 20, 0, now()))
    c.must_edit(reactors=[reactor("new", "bill", ["price", "meter"], fallback_price=100)])
    c.write(("meter", 1, 0, at_ms))
    print("before its price is sent anew:", c.read("old,new"))
    c.write(("price", 50, 0, at_ms))
    return judge("the bills", {"old": 50, "new": 50}, c.read("old,new"))


main(test)
