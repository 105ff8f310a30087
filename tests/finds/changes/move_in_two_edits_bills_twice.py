#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `register` is connected to bill b, and the next edit disconnects it from bill a. A reading that is dated an hour
# before both edits comes after both. It is a's alone. The control makes the move in one edit.
from lib import *

HOUR = 3_600_000


def test() -> int:
    sources = [source("dial"), source("other"), source("price", initial=2)]
    bills = [reactor("a", "bill", ["price", "other", "used"]), reactor("b", "bill", ["price", "other"])]
    c = Cluster(sources, [reactor("used", "register", ["dial"]), *bills])
    now = int(time.time() * 1000)
    c.write(("dial", 1000, 0, now - 3 * HOUR), ("dial", 1100, 0, now - 2 * HOUR))
    steps = [{"name": "b", "add": ["used"]}, {"name": "a", "remove": ["used"]}]
    for rewire in [steps] if CONTROL else [[step] for step in steps]:
        c.must_edit(rewire=rewire)
    c.write(("dial", 1200, 0, now - HOUR))
    return judge("200 were used, at a price of 2", {"used": 200, "a": 400, "b": 0}, c.read("used,a,b"))


main(test)
