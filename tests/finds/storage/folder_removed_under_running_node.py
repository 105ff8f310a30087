#!/usr/bin/env python3
"""A node whose folder is removed while it runs goes on acknowledging writes into a deleted file, and stays a `replica`.
So nothing is repaired, and one lost disk after another loses acknowledged writes.

Needs Linux and Python 3.9. Three nodes with default settings have their folders removed in turn. After each, writes go on for 20 s,
and the next is taken only once every node passes /readyz and calls all replicas. Then all restart.
With --control each node is restarted as soon as its folder is removed.
"""

from lib import *


def test(control):
    c, seq = Cluster(3), 0
    for i in c.members:
        c.wipe(i)
        if control:
            c.kill(i), c.start(i)
        began = now()
        while now() - began < 20:
            seq += 1
            if not c.write("w", seq, [{"source": "acc", "value": 1}]):
                return "expected: writes go on. Got: none for 30 s"
            sleep(0.05)
        if c.whole(1) is None:
            log(f"n{i} has noticed, and is restarted")
            c.kill(i), c.start(i)
            if c.whole() is None:
                raise CannotRun(f"n{i} did not become a replica")
        status = c.status(i)
        log(
            f"20 s after n{i} lost its folder, all are ready and replicas:",
            {key: status[key] for key in ("health", "can_lose")},
            "and it has",
            len(c.segments(i)),
            "segments",
        )
    c.kill(*c.members)
    for i in c.members:
        c.start(i)
    c.ready(c.members, 20)
    got = c.request(0, "GET", "/v1/read?signals=acc")
    return got[1].get("values") != {"acc": seq} and f"expected: acc = {seq}. Got: {got}"


main(test)
