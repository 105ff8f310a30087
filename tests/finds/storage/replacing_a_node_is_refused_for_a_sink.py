#!/usr/bin/env python3
"""A node of three cannot be replaced beside a named sink that is behind, though the drain takes no room at all.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings. Half of each disk is the sink's history. A fourth node joins, and an old one is drained.
In the control a third of each disk is in use. NODES=4: four nodes from the start, and none joins.
"""
# Also: NODES=4

from lib import *

own_mounts()
DISK, NODES = 24 << 20, int(os.environ.get("NODES", 3))


def test(control: bool) -> "str | None":
    c = Cluster(NODES, [], prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while min(percents()) < (33 if control else 50):
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(10000)]):
            raise CannotRun("no write")
    if NODES == 3:
        c.start(c.add())
    if c.whole(30) is None:
        raise CannotRun("the new node is no replica")
    sleep(2)
    log("in use, in percent:", percents(), "problems:", c.status(0).get("problems"))
    code, answer = c.request(0, "POST", "/v1/drain", {"node": "n1"}, timeout=20)
    if code != 200:
        return f"expected: the drain, as each node that stays has a whole copy already. Got: {code} {answer}"
    c.procs[1].wait(30), c.members.remove(1), sleep(3)
    log("after the drain:", percents())
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    return None if code == 200 else f"expected: wave {held}, which the sink holds. Got: {code} {answer}"


main(test)
