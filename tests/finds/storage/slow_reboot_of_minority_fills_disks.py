#!/usr/bin/env python3
"""On disks of the documented size, a minority that stays away has the others fill their disks with whole copies of the state.

Needs Linux, Python 3.9, 3 GB of memory, and root or user namespaces: each of 15 nodes gets a tmpfs in a private mount namespace.
A node's share is 4/15 of the state, and each disk has room for over 3.3 times that. Seven nodes reboot, and are away for 15 s while
a few keys are written. With --control only three do.
EVICT_S=3: they are away for longer than `evict_after_s`.
FLOOD=1: more is written meanwhile than the disks can hold. Writes may stop then, but must go on once the nodes are back.
FLOOD=strict: they may not stop.
"""

# Also: EVICT_S=3
# Also: FLOOD=1
# Also: FLOOD=strict
from lib import *

own_mounts()
NODES, DISK, BATCHES, AWAY_S = 15, 24 << 20, 70, 15
FLOOD = "FLOOD" in os.environ
KEYS = 20000 if FLOOD else 1000


def test(control: bool) -> "str | None":
    settings = [f"evict_after_s={os.environ['EVICT_S']}"] if "EVICT_S" in os.environ else []
    c, seq = cluster_with_state(NODES, DISK, BATCHES, settings), BATCHES
    leader = c.leader()
    few = [i for i in c.members if i != leader][: 3 if control else NODES // 2]
    c.kill(*few)
    c.reboot(*few)

    def failure(text: str) -> str:
        log("in use, in MB:", [c.used(i) >> 20 for i in c.members])
        c.show(leader, few[0])
        return text

    began = now()
    while now() - began < AWAY_S:
        seq += 1
        updates = [{"source": "k/0", "key": key, "value": random.getrandbits(60)} for key in range(KEYS)]
        if c.write("w", seq, updates, 3 if os.environ.get("FLOOD") == "1" else 10):
            sleep(0 if FLOOD else 0.1)
        elif os.environ.get("FLOOD") == "1":
            break
        else:
            return failure(f"expected: a write every 5 s. Got: none for 10 s, from {now() - began - 10:.0f} s on")
    log("in use, in MB:", [c.used(i) >> 20 for i in c.members])
    for i in few:
        c.start(i)
    if c.whole(60) is None:
        return failure("expected: all are replicas 60 s after their return. Got: they are not")
    if not c.write("last", 1, [{"source": "k/0", "key": 0, "value": 1}], 10):
        return failure("expected: a write every 5 s. Got: none for 10 s after all were back")


main(test)
