#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A reactor prices readings with `Timeline` and `History`. A change migrates the price's type from euros to cents, and
# the reactor with it. Then 10 kWh come. The control sends them before the change.
from lib import *


def test():
    c = Cluster([source("price", type="rate"), source("meter")], [reactor("bill", "rated", ["price", "meter"])])
    c.write(("price", {"per_kwh": 2}))
    steps = [
        lambda: print(
            c.must_edit(
                sources=[source("price", type="rate_in_cents")],
                reactors=[reactor("bill", "rated_v2", ["price", "meter"])],
            )["plan"]
        ),
        lambda: c.write(("meter", 10)),
    ]
    for step in reversed(steps) if CONTROL else steps:
        time.sleep(0.1)
        step()
    return judge("10 kWh at 200 cents", {"price": {"per_kwh": 200}, "bill": 2000}, c.read("price,bill"))


main(test)
