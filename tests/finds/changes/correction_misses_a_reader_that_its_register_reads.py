#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `total` loses a `register`, and an edit that lets this read that total must be refused. A reading that the total counted is corrected.
# In the control the register gets another input.
from lib import *


def test() -> int:
    reactors = [reactor("used", "register", ["meter"]), reactor("total", "total", ["other", "used"])]
    c, at_ms = Cluster([source("meter"), source("other")], reactors, nodes=1), int(time.time() * 1000) - 3_600_000
    c.write(("meter", 1000, 0, at_ms), ("meter", 1090, 0, at_ms + 1000))
    c.must_edit(reactors=[reactor("total", "total", ["other"])])
    code, _ = c.edit(reactors=[reactor("used", "register", ["meter", "other" if CONTROL else "total"])])
    c.write(("meter", 1009, 0, at_ms + 1000))
    return judge("the answer and the total", (200 if CONTROL else 400, 9), (code, c.read("total")["total"]))


main(test)
