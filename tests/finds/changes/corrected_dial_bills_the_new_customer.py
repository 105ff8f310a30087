#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `register` moves from bill a to bill b. Readings from before the move are then corrected, where the dial had stood
# still. All that use was a's. The control sends the corrections just before the edit.
from lib import *

# The dial's readings, and the correction of the second.
CASES = {"middle": ([1000, 1100, 1100], 1050), "last": ([1000, 1000], 1100)}


def test() -> int:
    c = Cluster(
        [source("price", initial=2), source("other"), *(source(f"{it}/dial") for it in CASES)],
        [
            *(reactor(f"{it}/used", "register", [f"{it}/dial"]) for it in CASES),
            *(reactor(f"{it}/bill/a", "bill", ["price", "other", f"{it}/used"]) for it in CASES),
            *(reactor(f"{it}/bill/b", "bill", ["price", "other"]) for it in CASES),
        ],
        nodes=1,
    )
    at_ms = int(time.time() * 1000) - 7_200_000
    for it, (shown, _) in CASES.items():
        c.write(*((f"{it}/dial", value, 0, at_ms + 900_000 * i) for i, value in enumerate(shown)))
    moves = [
        {"name": f"{it}/bill/{to}", how: [f"{it}/used"]} for it in CASES for to, how in [("a", "remove"), ("b", "add")]
    ]
    corrections = [(f"{it}/dial", value, 0, at_ms + 900_000) for it, (_, value) in CASES.items()]
    steps = [lambda: c.must_edit(rewire=moves), lambda: c.write(*corrections)]
    for step in reversed(steps) if CONTROL else steps:
        step()
    expected = {f"{it}/bill/{to}": bill for it in CASES for to, bill in [("a", 200), ("b", 0)]}
    return judge("the bills", expected, c.read(",".join(expected)))


main(test)
