#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Dated meters at 500,000 move from register `a` to `b` by a disconnect and then a connect. Their first bad reading comes between the two.
# `code`: one 999,999, and 100 good readings later another. `reboot`: 1, then (after the connect) 2, then the true dial again.
# `dip`: 499,000, then 499,010, then the true dial. `late_dip`: a good reading between the edits, and a dip of two readings after them.
# `all_*` reads a twin of the meter all the time. In the control `a` never had the meters, so `b` goes on from the source's last eight readings.
from lib import *


def test() -> int:
    good = lambda first, count: [first + 10 * n for n in range(count)]
    meters = {
        "code": ([999_999], [*good(500_100, 100), 999_999, *good(501_100, 3)]),
        "reboot": ([1], [2, *good(500_100, 4)]),
        "dip": ([499_000], [499_010, *good(500_100, 4)]),
        "late_dip": ([500_090], [500_010, 500_020, *good(500_100, 4)]),
    }
    of = lambda who, has: [reactor(f"{who}_{name}", "register", ["other", *[name] * has]) for name in meters]
    twins = [reactor(f"all_{name}", "register", [f"twin_{name}"]) for name in meters]
    names = ["other", *meters, *[f"twin_{name}" for name in meters]]
    c = Cluster([source(name) for name in names], of("a", not CONTROL) + of("b", 0) + twins)
    at_ms = int(time.time() * 1000) - 720_000_000

    def send(name: str, dials: list) -> None:
        nonlocal at_ms
        for dial in dials:
            at_ms += 900_000
            c.write((name, dial, 0, at_ms), (f"twin_{name}", dial, 0, at_ms))

    for name in meters:
        send(name, good(500_000, 10))
    c.must_edit(from_ms=at_ms, reactors=of("a", 0))
    vacant_ms = at_ms
    for name, (between, _) in meters.items():
        at_ms = vacant_ms
        send(name, between)
    c.must_edit(from_ms=at_ms, reactors=of("b", 1))
    before = c.read("all_*")
    for name, (_, after) in meters.items():
        send(name, after)
    shown = c.read("b_*,all_*")
    expected = {name: shown[f"all_{name}"] - before[f"all_{name}"] for name in meters}
    got = {name: shown[f"b_{name}"] for name in meters}
    return judge("what the new registers count", expected, got)


main(test)
