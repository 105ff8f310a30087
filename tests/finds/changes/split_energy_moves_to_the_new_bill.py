#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# An `energy` moves from bill a to bill b. A late sample of the same power then splits an increment that a has counted.
# No energy is new, so neither bill may change. The control sends the sample just before the edit.
from lib import *


def test() -> int:
    c = Cluster(
        [source("price", type="float", initial=2.0), source("kw", type="float"), source("other", type="float")],
        [
            reactor("kwh", "energy", ["kw"]),
            reactor("a", "bill", ["price", "other", "kwh"]),
            reactor("b", "bill", ["price", "other"]),
        ],
        nodes=1,
    )
    at_ms = int(time.time() * 1000) - 7_200_000
    c.write(("kw", 10.0, 0, at_ms), ("kw", 10.0, 0, at_ms + 1_800_000))
    moves = [{"name": "a", "remove": ["kwh"]}, {"name": "b", "add": ["kwh"]}]
    steps = [lambda: c.must_edit(rewire=moves), lambda: c.write(("kw", 10.0, 0, at_ms + 900_000))]
    for step in reversed(steps) if CONTROL else steps:
        step()
    return judge("the bills", {"a": 10.0, "b": 0.0, "kwh": 5.0}, c.read("a,b,kwh"))


main(test)
