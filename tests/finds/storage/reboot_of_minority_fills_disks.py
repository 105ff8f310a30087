#!/usr/bin/env python3
"""On disks of the documented size, a reboot of a minority stops writes for good: the state is written anew in whole copies.

Needs Linux, Python 3.9, 3 GB of memory, and root or user namespaces: each of 15 nodes gets a tmpfs in a private mount namespace.
A node's share is 4/15 of the state, and each disk has room for over 3.3 times that. Seven nodes are killed, lose their anchors in memory,
and start again at once on intact folders. With --control they keep those anchors, as after a restart of the processes alone.
"""

from lib import *

own_mounts()
NODES, DISK, BATCHES = (
    int(os.environ.get("NODES", 15)),
    int(os.environ.get("DISK_MB", 48)) << 20,
    int(os.environ.get("BATCHES", 140)),
)
FEW = int(os.environ.get("FEW", (NODES - 1) // 2))


def test(control):
    c, seq = cluster_with_state(NODES, DISK, BATCHES), BATCHES
    leader = c.leader()
    few = [i for i in c.members if i != leader][:FEW]
    c.kill(*few)
    control or c.reboot(*few)
    for i in few:
        c.start(i)
    began = now()
    while now() - began < 30:
        seq += 1
        if not c.write(
            "w", seq, [{"source": "k/0", "key": key, "value": random.getrandbits(60)} for key in range(1000)], 40
        ):
            log("in use, in MB:", [c.used(i) >> 20 for i in c.members])
            c.show(leader, few[0])
            return f"expected: a write every 5 s. Got: none for 40 s, from {now() - began - 40:.0f} s after the reboot"
        sleep(0.1)
    log("in use, in MB:", [c.used(i) >> 20 for i in c.members])
    if c.whole(30) is None:
        c.show(leader, few[0])
        return "expected: all are replicas 60 s after the reboot. Got: they are not"


main(test)
