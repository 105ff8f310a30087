#!/usr/bin/env python3
"""After two evictions and with one node down, a named sink must get its history or 410, and never 503.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Five nodes; two die and are evicted, and a third is down. Other programs then take nearly all that is free on the two disks for good.
The sink must then keep its history, and writes get 429 with its name until it is dropped.
In the control the cluster had three nodes from the start. EVENT=budget: history_disk_bytes is set, and no other program writes.
Writes must then go on, and the sink gets 410.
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
    c.commit("billing", held)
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
            disk = os.statvfs(f"{c.dir}/n{i}")
            with open(f"{c.dir}/n{i}/other", "wb") as file:
                file.write(bytes(disk.f_bavail * disk.f_frsize - DISK // 100))
        sleep(14)
    log(percents()), c.show()
    read = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    frame = next(c.frames(0, "signals=v/acc&sink=billing", 12), (0, None))
    expected = 200 if EVENT == "others" else 410
    if (read[0], frame[0]) != (expected, expected):
        return f"expected: {expected} for the sink's history. Got: {read} and {frame}"
    if EVENT == "others":
        code, answer = c.request(0, "POST", "/v1/write", {"writer": "z", "seq": 1, "updates": []})
        if code != 429 or "billing" not in str(answer):
            return f"expected: 429 with the sink's name. Got: {code} {answer}"
        if (answer := c.request(0, "DELETE", "/v1/sinks/billing"))[0] != 200:
            return f"expected: the sink can be dropped. Got: {answer}"
    is_written = c.write("w", seq + 1, [{"source": "acc", "value": 1}], 15)
    return None if is_written else "expected: writes go on. Got: they do not"


main(test)
