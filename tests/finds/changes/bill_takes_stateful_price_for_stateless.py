#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# The price is a reactor that keeps the highest value of its input, in a field with skip_serializing_if. It shows 100
# from before the reading's time until the end. The control is the same reactor without that attribute.
from lib import *


def test():
    c = Cluster(
        [source("spot"), source("meter")],
        [
            reactor("price", "ratchet" if CONTROL else "sparse_ratchet", ["spot"]),
            reactor("bill", "bill", ["price", "meter"]),
        ],
    )
    c.write(("spot", 100))
    time.sleep(0.3)
    c.write(("spot", 1))
    time.sleep(0.3)
    at_ms = c.write(("spot", 2))["time_ms"] + 100
    time.sleep(0.6)
    c.write(("meter", 10, 0, at_ms))
    return judge("10 units at a price of 100", {"bill": 1000, "price": 100}, c.read("bill,price"))


main(test)
