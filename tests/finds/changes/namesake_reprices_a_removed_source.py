#!/usr/bin/env python3
# Needs the standard program, and the lib of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A bill leaves `spot`, which is removed. A new `spot` is added later, and prices the bill for a while. It then gets a
# reading that is dated in the time of the old one, which it never priced. In the control it has another name.
from lib import *

HOUR = 3_600_000


def test() -> int:
    bill, new = lambda price: [reactor("bill", "bill", [price, "meter"])], "spot2" if CONTROL else "spot"
    c = Cluster([source("spot"), source("fixed", initial=30), source("meter")], bill("spot"))
    at_ms = int(time.time() * 1000) - 3 * HOUR
    c.write(("spot", 10, 0, at_ms), ("meter", 5, 0, at_ms))
    c.must_edit(reactors=bill("fixed"), remove=["spot"], drop_state=["spot"])
    c.must_edit(sources=[source(new)], reactors=bill(new))
    c.must_edit(reactors=bill("fixed"))
    c.write((new, 900, 0, at_ms))
    return judge("5 at 10", 50, c.read("bill")["bill"])


main(test)
