#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# The registers read `kwh`, a `linear` of a meter. It moves from `a` to `b` and back, each time by a disconnect and then a connect.
# No reading is bad, and none comes between the two edits. In the control each move is one edit.
from lib import *


def test() -> int:
    scaled = lambda name: reactor(f"{name}_kwh", "linear", [name], weights=[2])
    names = ("undated", "dated")
    of = lambda who, has: [reactor(f"{who}_{it}", "register", ["other", *[f"{it}_kwh"] * has]) for it in names]
    c = Cluster([source(it) for it in ("other", *names)], [*map(scaled, names), *of("a", 1), *of("b", 0)])
    dial, at_ms = 1000, int(time.time() * 1000) - 360_000_000

    def advance(times: int) -> None:
        nonlocal dial, at_ms
        for _ in range(times):
            dial, at_ms = dial + 50, at_ms + 900_000
            c.write(("undated", dial), ("dated", dial, 0, at_ms))

    def move(old: str, new: str) -> None:
        for reactors in [of(old, 0) + of(new, 1)] if CONTROL else [of(old, 0), of(new, 1)]:
            c.must_edit(reactors=reactors)

    shown = lambda: {name: value for name, value in c.read("a_*,b_*").items()}
    wanted = lambda a, b: {f"{who}_{it}": value for who, value in (("a", a), ("b", b)) for it in names}
    advance(4)
    move("a", "b")
    advance(10)
    bad = judge("after the move to b", wanted(300, 1000), shown())
    move("b", "a")
    advance(3)
    return bad + judge("after the move back", wanted(600, 1000), shown())


main(test)
