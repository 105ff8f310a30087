#!/usr/bin/env python3
"""A read error that lasts for over 10 s has a node's history refilled. The old copy stays too, though it is of no use any more.

Needs Linux, Python 3.9 and a C compiler. Three nodes with default settings. Reads of one node's segments fail until it says that it has
given one up. With --control the error passes after 1 s.
"""

from lib import *


def test(control: bool) -> "str | None":
    c = Cluster(3, prepare=failing_disk)
    waves = [
        c.write("w", seq, [{"source": "acc", "value": random.getrandbits(40)} for _ in range(20000)])["wave"]
        for seq in range(1, 80)
    ]
    leader = c.leader()
    ill, *others = sorted(c.members, key=lambda i: i == leader)

    def read() -> tuple:
        return c.request(ill, "GET", f"/v1/read?signals=v/acc&wave={waves[40]}", timeout=3)

    def within(seconds: float, holds) -> bool:
        end = now() + seconds
        while not holds():
            if now() > end:
                return False
            sleep(0.2)
        return True

    if not within(10, lambda: read()[0] == 200):
        raise CannotRun("no past read")
    before, used = read(), c.used(ill)
    fail(c, [ill], READ)
    if control:
        sleep(1)
    elif not within(40, lambda: read() and "history_rotted" in c.tail(ill, 10**6)):
        raise CannotRun("the node did not notice the error")
    fail(c, [ill], 0)
    if c.whole(30) is None:
        raise CannotRun("the node was not refilled")
    if not within(10, lambda: c.used(ill) < used * 1.3):
        return f"expected: about {used} bytes, as before. Got: {c.used(ill)}"

    # What is left on that node must be enough by itself.
    fail(c, others, READ)
    if not within(10, lambda: read() == before):
        return f"expected: {before}, as before. Got: {read()}"


main(test)
