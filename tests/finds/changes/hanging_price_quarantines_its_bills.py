#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# The price is a user's reactor without fields that never returns for a negative input. It is quarantined, as promised.
# A dated reading then comes for a standard `bill` that reads it. The operator replaces the price, and the bill must go on
# with all that it had. In the control the price's struct has an unused field.
from lib import *


def test():
    c = Cluster(
        [source("spot", initial=3), source("meter")],
        [
            reactor("price", "rounded_with_field" if CONTROL else "rounded", ["spot"]),
            reactor("bill", "bill", ["price", "meter"]),
        ],
    )
    c.write(("meter", 1000))
    print("before:", c.read("price,bill"))
    at_ms = c.write(("spot", -1))["time_ms"] + 100
    print("after the negative price:", c.read("price,bill", seconds=40))
    c.write(("meter", 0, 0, at_ms))
    print("after a dated reading:", c.read("price,bill", seconds=40))
    quarantined = [it["reactor"] for it in c.status()["quarantined"]]
    c.write(("spot", 4))
    c.must_edit(reactors=[reactor("price", "max", ["spot"])], drop_state=["price"])
    c.write(("meter", 10))
    return judge(
        "who was quarantined, and the bill once the price is replaced",
        (["price"], 4040),
        (quarantined, c.read("bill")["bill"]),
    )


main(test)
