#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Meters move from register `a` to `b` by a disconnect and then a connect. Between the two, each sends a bad reading that `a` would not
# have believed: a code for "no value", or a dip. `dated` sends its code eight times. In the control they send it before the disconnect.
from lib import *


def test() -> int:
    bad = {"minus_one": -1, "nines": 999_999, "dip": 499_000, "dated": -1}
    of = lambda who, has: [reactor(f"{who}_{name}", "register", ["other", *[name] * has]) for name in bad]
    c = Cluster([source(name) for name in ("other", *bad)], of("a", 1) + of("b", 0))
    at_ms = int(time.time() * 1000) - 360_000_000

    def send(dial=None, names=tuple(bad)) -> None:
        nonlocal at_ms
        at_ms += 900_000
        c.write(*[(name, dial or bad[name], *[0, at_ms] * (name == "dated")) for name in names])

    def send_bad() -> None:
        send()
        for _ in range(7):
            send(names=["dated"])

    for dial in (500_000, 500_010, 500_020):
        send(dial)
    if CONTROL:
        send_bad()
    c.must_edit_at(at_ms, ["dated"], of("a", 0))
    if not CONTROL:
        send_bad()
    c.must_edit_at(at_ms, ["dated"], of("b", 1))
    for dial in (500_030, 500_040, 500_050, 500_060):
        send(dial)
    got = c.read("b_*")
    return judge("what the new registers count", {f"b_{name}": 40 for name in bad}, got)


main(test)
