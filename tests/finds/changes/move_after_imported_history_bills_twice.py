#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A meter has a day of dated history, and then 300 live updates without a date. Its dial rises by 100 each time.
# It is then moved to a register that is there, or to one that is added. In the control the live updates are dated.
from lib import *

HOUR, METERS = 3_600_000, ("there", "added")


def test() -> int:
    of = lambda meter, name, has: reactor(f"{meter}/{name}", "register", ["other", *[meter] * has])
    reactors = [of(it, name, 1) for it in METERS for name in ("a", "all")] + [of("there", "b", 0)]
    c = Cluster([source(it) for it in (*METERS, "other")], reactors)
    start = int(time.time() * 1000) - 400 * HOUR

    def send(hours: range, is_dated: bool) -> None:
        for hour in hours:
            c.write(*[(it, 500_000 + 100 * hour, 0, *[start + hour * HOUR] * is_dated) for it in METERS])

    send(range(24), True)
    send(range(24, 324), CONTROL)
    c.must_edit(reactors=[of(it, name, name == "b") for it in METERS for name in "ab"])
    send(range(324, 330), CONTROL)
    print(shown := c.read())
    return sum(judge(f"{it}: a + b", shown[f"{it}/all"], shown[f"{it}/a"] + shown[f"{it}/b"]) for it in METERS)


main(test)
