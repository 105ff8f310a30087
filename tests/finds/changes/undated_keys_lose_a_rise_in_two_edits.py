#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Three undated meters of a `last` source report one after the other. They move in two edits with no update between them, so `a` has seen
# the last update of each. In the control they move in one edit.
from lib import *


def test() -> int:
    of = lambda who, has: reactor(who, "register", ["other", *["twin" if who == "all" else "m"] * has])
    c = Cluster([source("other"), source("m"), source("twin")], [of("a", 1), of("b", 0), of("all", 1)], nodes=1)
    for n in range(6):
        if n == 3:
            for edit in [[of("a", 0), of("b", 1)]] if CONTROL else [[of("a", 0)], [of("b", 1)]]:
                c.must_edit(reactors=edit)
        for key in (1, 2, 3):
            c.write(*[(it, 1000 * key + 100 * n, key) for it in ("m", "twin")])
            time.sleep(0.05)
    shown = c.read()
    return judge("the sum of both registers", shown["all"], shown["a"] + shown["b"])


main(test)
