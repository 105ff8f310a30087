#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Among 8,000 bills, one with a `fallback_price` charges a reading at 20, and then so many more that it forgets that amount.
# The price is corrected, which leaves the amount as it is. The reading is corrected to 0, and must then cost nothing.
# In the control too few follow for it to forget.
from lib import *


def test() -> int:
    others = [reactor(f"idle/{n}", "bill", ["other", "other"]) for n in range(8000)]
    bill = reactor("bill", "bill", ["spot", "meter"], fallback_price=20)
    c = Cluster([source("spot"), source("meter", remember=10_000), source("other")], [bill, *others], nodes=1)
    start, more = int(time.time() * 1000) - 360_000_000, 10 if CONTROL else 3000
    c.write(("spot", 20, 0, start), ("spot", 1, 0, start + 1000), ("meter", 100, 0, start))
    c.write(*(("meter", 1, 0, start + n * 60_000) for n in range(1, more + 1)))
    c.write(("spot", 90, 0, start))
    c.write(("meter", 0, 0, start))
    return judge("the bill", more, c.read("bill")["bill"])


main(test)
