#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A user's reactor prices readings with `Timeline` and `History`. An edit gives it and a standard `bill` another price,
# whose newest reading is 20. Then an older reading of that price comes late, and then a meter's reading for the present.
# In the control both have that price from the start.
from lib import *


def test():
    bills = lambda price: [reactor("own", "priced", [price, "meter"]), reactor("bill", "bill", [price, "meter"])]
    c = Cluster([source("old", initial=7), source("new"), source("meter")], bills("new" if CONTROL else "old"))
    now_ms = c.write(("new", 20, 0, int(time.time() * 1000) - 600_000))["time_ms"]
    c.must_edit(reactors=bills("new"))
    time.sleep(0.3)
    now_ms = c.write(("new", 5, 0, now_ms - 1_800_000))["time_ms"]
    c.write(("meter", 10, 0, now_ms))
    return judge("10 units at a price of 20", {"new": 20, "own": 200, "bill": 200}, c.read("new,own,bill"))


main(test)
