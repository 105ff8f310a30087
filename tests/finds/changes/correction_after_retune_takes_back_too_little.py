#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# `energy` counts one reading of 8 kW for an hour. The meter then changes to quarters, so an edit sets interval_ms. The
# old reading is then corrected to 0 kW, which is 0 kWh by either interval. The control corrects it before the edit.
from lib import *


def test():
    c = Cluster([source("kw", type="float")], [reactor("kwh", "energy", ["kw"], interval_ms=3_600_000)])
    at_ms = int(time.time() * 1000) - 7_200_000
    c.write(("kw", 8.0, 0, at_ms))
    steps = [
        lambda: c.must_edit(retune=[{"name": "kwh", "params": {"interval_ms": 900_000}}]),
        lambda: c.write(("kw", 0.0, 0, at_ms)),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    return judge("the energy of one reading of 0 kW", {"kwh": 0.0}, c.read("kwh"))


main(test)
