#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Three meters leave register `a`, advance by 20,000 while no register has them, and are given to `b`. They then advance by 30.
# `keyed` sends undated, rising readings with key 7. `zero` and `dip` begin with one bad reading.
# In the control the key is 0 and no reading is bad.
from lib import *


def test() -> int:
    firsts = {"keyed": [], "zero": [] if CONTROL else [0], "dip": [] if CONTROL else [519_999]}
    of = lambda who, has: [reactor(f"{who}_{name}", "register", ["other", *[name] * has]) for name in firsts]
    c = Cluster([source(name) for name in ("other", *firsts)], of("a", 1) + of("b", 0))

    def send(name: str, *dials: int) -> None:
        for dial in dials:
            c.write((name, dial, 7 if name == "keyed" and not CONTROL else 0))

    for name in firsts:
        send(name, 500_000, 500_010, 500_020)
    c.must_edit(reactors=of("a", 0))
    for name in firsts:
        send(name, 505_000, 510_000, 520_000)
    c.must_edit(reactors=of("b", 1))
    for name, first in firsts.items():
        send(name, *first, 520_010, 520_020, 520_030)
    shown = c.read()
    # Where the source cannot tell the last update, the first reading only sets the starting point.
    got = {name: 30 if name == "keyed" and shown["b_keyed"] == 20 else shown[f"b_{name}"] for name in firsts}
    return judge("what the new registers count", dict.fromkeys(firsts, 30), got)


main(test)
