#!/usr/bin/env python3
"""One of four nodes dies and is evicted while a named sink is behind. Then /readyz fails on all three others until that sink commits.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings but for evict_after_s. The sink holds 55% of the disks (control: 20%), and the leader dies.
VICTIM=follower: a follower dies. RESTART=1: the others are then restarted one by one.
"""

from lib import *

own_mounts()
DISK, PERCENT = 24 << 20, int(os.environ.get("PERCENT", 55))


def test(control: bool) -> "str | None":
    c = Cluster(4, ["evict_after_s=3"], prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while max(percents()) < (20 if control else PERCENT):
        seq += 1
        rows = [
            {"source": f"k/{i % 4}", "key": random.randrange(5000), "value": random.getrandbits(36)}
            for i in range(1000)
        ]
        if not c.write("w", seq, rows + [{"source": "acc", "value": random.getrandbits(40)} for _ in range(8000)]):
            raise CannotRun("no write")
        sleep(0.02)
    sleep(2)
    leader = c.leader()
    victim = next(i for i in c.members if (i == leader) == (os.environ.get("VICTIM", "leader") == "leader"))
    log(percents()), c.kill(victim), c.members.remove(victim), sleep(8)
    for i in c.members if os.environ.get("RESTART") else []:
        c.kill(i), c.start(i), sleep(2)
    probes = lambda: [c.request(i, "GET", "/readyz")[0] for i in c.members]
    began = now()
    while 200 not in (last := probes()) and now() - began < 62:
        sleep(1)
    c.show(), log(percents(), last, c.request(c.members[0], "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10))
    return None if 200 in last else f"expected: some node passes /readyz. Got: {last} for 62 s"


main(test)
