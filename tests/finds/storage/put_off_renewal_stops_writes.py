"""Two of five nodes are down, and the other disks have over five times their share of the state.
Renewal is put off, so the log only grows, and steady writes to 1,000 keys stop.

It takes about 100 s. Needs root or user namespaces. With --control only one node is down.
"""

from lib import *

own_mounts()
DISK, BATCHES = 28 << 20, 30


def test(control: bool) -> "str | None":
    c = cluster_with_state(5, DISK, BATCHES)
    leader = c.leader()
    few = [i for i in c.members if i != leader][: 1 if control else 2]
    c.kill(*few)
    c.members = [i for i in c.members if i not in few]
    for n in range(1300):
        updates = [{"source": "k/0", "key": k, "value": random.getrandbits(60) - 2**59} for k in range(1000)]
        if not c.write("w", BATCHES + 1 + n, updates, 20):
            log("in use, in MB:", [c.used(i) >> 20 for i in range(5)])
            c.show(leader)
            return f"expected: a write every 5 s. Got: none for 20 s, after {n} batches"
        sleep(0.06)


main(test)
