#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A meter has 40 readings, and moves to another `register`. Its first one, which had made a large rise, is then corrected.
# A bad reading is now out of its reach, and must add nothing. In the control the correction comes before the move.
from lib import *


def test() -> int:
    register = lambda name, *more: reactor(name, "register", ["other", *more])
    reactors = [register("a", "meter"), register("b"), reactor("both", "sum", ["a", "b"])]
    c, start = Cluster([source("meter"), source("other")], reactors, nodes=1), int(time.time() * 1000) - 3_600_000
    reading = lambda n, value: ("meter", value, 0, start + n * 1000)
    c.write(reading(0, 9000), *(reading(n, 10_000 + n) for n in range(1, 40)))
    steps = [
        lambda: c.must_edit(reactors=[register("a"), register("b", "meter")]),
        lambda: c.write(reading(0, 10_000)),
    ]
    for step in steps[::-1] if CONTROL else steps:
        step()
    c.write(reading(40, 10_040), reading(41, 65_535), reading(42, 10_042), reading(43, 10_043))
    return judge("how far the dial has advanced", 43, c.read("both")["both"])


main(test)
