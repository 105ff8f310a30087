#!/usr/bin/env python3
"""A node that starts on a full disk never deletes its history to make room, so the cluster never writes again.

Needs Linux, Python 3.9, and root or user namespaces: each of three nodes gets a tmpfs of 64 MB in a private mount namespace.
The nodes hold over 20 MB of history and under 1 KB of state. They are stopped, another file takes the free space, and they start.
With --control the same file takes the same space while they run.
"""

from lib import *

own_mounts()


def fill(path):
    with open(path, "wb", buffering=0) as file:
        try:
            file.writelines(bytes(4096) for _ in range(20000))
        except OSError:
            pass


def test(control):
    c, seq = Cluster(3, prepare=small_disk(64 << 20)), 0
    while c.used(0) < 20 << 20 and seq < 2000:
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(40)} for _ in range(10000)]):
            raise CannotRun("no write at the start")
    sleep(2)
    log("the nodes hold", list(map(c.used, c.members)), "bytes")
    if not control:
        c.kill(*c.members)
    for i in c.members:
        fill(f"{c.dir}/n{i}/other")
    if not control:
        for i in c.members:
            c.start(i)
    sleep(2)
    receipt = c.write("w", seq + 1, [{"source": "acc", "value": 1}], 65)
    log("the write got", receipt, "and the nodes hold", list(map(c.used, c.members)))
    if not receipt:
        c.show()
        return "expected: the nodes delete old history, and a write is acknowledged. Got: no write in 65 s"


main(test)
