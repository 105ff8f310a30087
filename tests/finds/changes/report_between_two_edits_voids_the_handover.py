#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Meters move from register `a` to `b` by a disconnect and then a connect, and report once between the two.
# `zero` has imported, dated history and then undated updates, and reports a 0. `turned` has the same, has rolled over, and reports a good reading.
# `code` is dated, sent one 999,999 seven readings before, and reports a good reading. In the control they report before the disconnect.
from lib import *


def test() -> int:
    params = {"zero": {}, "turned": {"rollover": 100_000}, "code": {}}
    of = lambda who, has: [
        reactor(f"{who}_{name}", "register", ["other", *[name] * has], **it) for name, it in params.items()
    ]
    c = Cluster([source(name) for name in ("other", *params)], of("a", 1) + of("b", 0))
    at_ms = int(time.time() * 1000) - 360_000_000

    def send(name: str, dials, is_dated: bool = False) -> None:
        nonlocal at_ms
        for dial in dials:
            at_ms += 900_000
            c.write((name, dial, *[0, at_ms] * is_dated))

    def report() -> None:
        send("zero", [0]), send("turned", [42_000]), send("code", [500_090], True)

    send("zero", [400_000, 401_000, 402_000], True), send("zero", range(410_000, 500_001, 10_000))
    (
        send("turned", [60_000, 61_000, 62_000], True),
        send("turned", [(62_000 + 7900 * n) % 100_000 for n in range(1, 11)]),
    )
    send("code", [500_000, 500_010, 999_999, *range(500_030, 500_081, 10)], True)
    if CONTROL:
        report()
    c.must_edit_at(at_ms, ["code"], of("a", 0))
    if not CONTROL:
        report()
    c.must_edit_at(at_ms, ["code"], of("b", 1))
    for name, dial in (("zero", 500_000), ("turned", 42_000), ("code", 500_090)):
        send(name, range(dial + 10, dial + 41, 10), name == "code")
    got = c.read("b_*")
    return judge("what the new registers count", {f"b_{name}": 40 for name in params}, got)


main(test)
