#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A charger's meter rises by 11,000 an hour in use, and by 5 on standby. All readings are dated, in order, and rise.
# It is moved after the first hour of use that follows eight of standby. In the control there are only five.
from lib import *

HOUR = 3_600_000


def test() -> int:
    of = lambda name, has: reactor(name, "register", ["other", *["dial"] * has])
    c = Cluster([source("dial"), source("other")], [of("a", 1), of("all", 1), of("b", 0)])
    dial, at_ms = 500_000, int(time.time() * 1000) - 100 * HOUR

    def send(*rises: int) -> None:
        nonlocal dial, at_ms
        for rise in rises:
            dial, at_ms = dial + rise, at_ms + HOUR
            c.write(("dial", dial, 0, at_ms))

    send(0, 11_000, 11_000, *[5] * (5 if CONTROL else 8), 11_000)
    c.must_edit(from_ms=at_ms, reactors=[of("a", 0), of("b", 1)])
    send(11_000, 11_000, 5, 5)
    print(shown := c.read())
    return judge("a + b", shown["all"], shown["a"] + shown["b"])


main(test)
