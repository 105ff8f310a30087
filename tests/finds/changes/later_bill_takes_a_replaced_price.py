#!/usr/bin/env python3
# Needs the standard program, and the `lib` of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A price has one dated update, 10, and then the undated ones 20 and 30. A bill is added, and gets a reading from the time
# of the 20. It must cost 20 or be unknown. In the control the 10 has no date either.
from lib import *


def test() -> int:
    now = lambda: int(time.time() * 1000)
    c = Cluster([source("price"), source("meter")], [reactor("old", "bill", ["price", "meter"])])
    c.write(("price", 10) if CONTROL else ("price", 10, 0, now() - 3_600_000))
    c.write(("price", 20))
    time.sleep(0.2)
    at_ms = now()
    time.sleep(0.2)
    c.write(("price", 30))
    c.must_edit(reactors=[reactor("new", "bill", ["price", "meter"])])
    c.write(("meter", 1, 0, at_ms))
    print(shown := c.read("old,new"))
    return judge("a right or unknown bill", 20, 20 if "unknown" in str(shown["new"]) else shown["new"])


main(test)
