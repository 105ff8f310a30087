#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Two meters leave register `a`, and are later given to `b`. Meanwhile `turned` (undated) rolls over, and `swapped` (dated) is replaced.
# Both then show less than `a` saw last, but over half of it. No reading is bad. In the control `a` never had them.
from lib import *

HOUR = 3_600_000


def test() -> int:
    params = {"turned": {"rollover": 100_000}, "swapped": {}}
    of = lambda who, has: [
        reactor(f"{who}_{name}", "register", ["other", *[name] * has], **it) for name, it in params.items()
    ]
    c = Cluster([source(name) for name in ("other", *params)], of("a", not CONTROL) + of("b", 0))
    at_ms = int(time.time() * 1000) - 100 * HOUR

    def send(turned: list, swapped: list) -> None:
        nonlocal at_ms
        for one, other in zip(turned, swapped):
            at_ms += HOUR
            c.write(("turned", one), ("swapped", other, 0, at_ms))

    send([60_000, 61_000, 62_000], [1000, 1010, 1020])
    c.must_edit_at(at_ms, ["swapped"], of("a", 0))
    send([(62_000 + 4000 * n) % 100_000 for n in range(1, 21)], [40 * n for n in range(1, 21)])
    c.must_edit_at(at_ms, ["swapped"], of("b", 1))
    send([42_000 + 1000 * n for n in range(1, 16)], [800 + 10 * n for n in range(1, 16)])
    return judge("what the new registers count", {"b_turned": 15_000, "b_swapped": 150}, c.read("b_*"))


main(test)
