#!/usr/bin/env python3
"""After two evictions and with one node down, history that all running nodes have deleted is still on offer.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Five nodes; two die and are evicted, and a third is down. Other programs then take a part of the two disks for good.
In the control the cluster had three nodes from the start. EVENT=budget: history_disk_bytes is set, and no other program writes.
"""

# Also: EVENT=budget
from lib import *

own_mounts()
DISK, EVENT = 16 << 20, os.environ.get("EVENT", "others")


def test(control: bool) -> "str | None":
    settings = ["evict_after_s=2"] + ["history_disk_bytes=4000000"] * (EVENT == "budget")
    c = Cluster(3 if control else 5, settings, prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    if c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": held})[0] != 200:
        raise CannotRun("no commit")
    for i in c.members[3:]:
        c.kill(i), c.members.remove(i)
        if c.whole(30) is None:
            raise CannotRun("no eviction")
    c.kill(2), c.members.remove(2)
    seq = 1
    while seq < 130 if EVENT == "budget" else max(percents()) < 60:
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(8000)], 10):
            c.show()
            return f"no write at {percents()}"
    for i in c.members:  # Or the sink would get its few frames from memory.
        c.kill(i), c.start(i), c.ready(c.members, 20)
    log(percents())
    if EVENT == "others":
        for i in c.members:
            with open(f"{c.dir}/n{i}/other", "wb") as file:
                file.write(bytes(DISK - c.used(i) - DISK // 100))
        sleep(14)
    is_written = c.write("w", seq + 1, [{"source": "acc", "value": 1}], 15)
    log(percents()), c.show()
    write = c.request(0, "POST", "/v1/write", {"writer": "z", "seq": 1, "updates": []})
    read = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    log("the sink gets:", next(c.frames(0, "signals=v/acc&sink=billing", 12), None))
    if not is_written or read[0] not in (200, 410):
        return f"expected: writes go on, and the sink gets its history or 410. Got: write {write}, read {read}"


main(test)
