#!/usr/bin/env python3
# Needs the standard program, and the lib of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A bill changes from a spot price to a fixed one. Then a spot price from before that is corrected, and a late one comes.
# The readings of those hours must be priced anew. The control makes the same change after those prices have come.
from lib import *

HOUR = 3_600_000


def test() -> int:
    sources = [source("spot"), source("fixed", initial=30), source("meter")]
    c, now = Cluster(sources, [reactor("bill", "bill", ["spot", "meter"])]), int(time.time() * 1000)
    c.write(("spot", 9000, 0, now - 3 * HOUR), ("meter", 5, 0, now - 3 * HOUR), ("meter", 1, 0, now - 2 * HOUR))
    steps = [
        lambda: c.must_edit(reactors=[reactor("bill", "bill", ["fixed", "meter"])]),
        lambda: c.write(("spot", 90, 0, now - 3 * HOUR), ("spot", 40, 0, now - 2 * HOUR)),
    ]
    for step in steps[::-1] if CONTROL else steps:
        step()
    return judge("5 at 90, and 1 at 40", 490, c.read("bill")["bill"])


main(test)
