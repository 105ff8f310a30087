#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# The price is a reactor without fields: the mean of its input's `value()` and `previous()`. It shows 50 from before the
# reading's time until the end. The control's reading has no date.
from lib import *


def test():
    c = Cluster(
        [source("spot", initial=100), source("meter")],
        [reactor("price", "smoothed", ["spot"]), reactor("bill", "bill", ["price", "meter"])],
    )
    at_ms = c.write(("spot", 0))["time_ms"] + 100
    time.sleep(0.6)
    c.write(("meter", 10) if CONTROL else ("meter", 10, 0, at_ms))
    return judge("10 units at a price of 50", {"price": 50, "bill": 500}, c.read("price,bill"))


main(test)
