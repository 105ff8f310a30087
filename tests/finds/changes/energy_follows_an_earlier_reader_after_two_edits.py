#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A meter moves from `a` to `b`, which count each sample at once. A disconnect and then a connect give it to `held`, whose samples hold
# until the next. The sample that `b` has counted must not count in `held` too. In the control that move is one edit.
from lib import *

HOUR = 3_600_000


def test() -> int:
    held = lambda has: reactor("held", "energy", ["other", *["kw"] * has])
    means = lambda name, has: reactor(name, "energy", ["other", *["kw"] * has], interval_ms=HOUR)
    c = Cluster([source("other"), source("kw")], [means("a", 1), means("b", 0), held(0)])
    c.write(("kw", 0))
    c.must_edit(reactors=[means("a", 0), means("b", 1)])
    c.write(("kw", 100))
    for reactors in [[means("b", 0), held(1)]] if CONTROL else [[means("b", 0)], [held(1)]]:
        c.must_edit(reactors=reactors)
    c.write(("kw", 0))
    return judge("one sample of 100 kW", {"b": 100, "held": 0}, c.read("b,held"))


main(test)
