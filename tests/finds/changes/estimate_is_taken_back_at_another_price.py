#!/usr/bin/env python3
# Needs the standard program, and the lib of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# An added bill estimates a reading whose price the source has forgotten. That time's price then comes late, and the
# reading is corrected to 0. The bill must be 0. In the control no price comes.
from lib import *

HOUR = 3_600_000


def test() -> int:
    c, start = Cluster([source("spot", remember=2), source("meter")], []), int(time.time() * 1000) - 50 * HOUR
    for hour in (0, 1, 10, 11):
        c.write(("spot", 20, 0, start + hour * HOUR))
    c.must_edit(reactors=[reactor("bill", "bill", ["spot", "meter"], fallback_price=30)])
    c.write(("meter", 100, 0, start + 5 * HOUR))
    print("estimated:", c.read("bill"))
    if not CONTROL:
        c.write(("spot", 90, 0, start + 5 * HOUR))
        print("after its price has come:", c.read("bill"))
    c.write(("meter", 0, 0, start + 5 * HOUR))
    return judge("the bill of a reading of 0", 0, c.read("bill")["bill"])


main(test)
