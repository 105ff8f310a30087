#!/usr/bin/env python3
"""A minority of nearly full disks stops all writes for good, while the status says that all is well.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Five nodes have default settings, disks of 200 MB and a state of under 3 MB. No sink is named.
Another program takes all but 1 MB of two disks. In the control it does so on one.
DEAD=1: one of those two is killed instead. NODES: another size, again with its largest minority.
"""
# Also: DEAD=1

from lib import *

own_mounts()
NODES, DEAD = int(os.environ.get("NODES", 5)), int(os.environ.get("DEAD", 0))


def test(control: bool) -> "str | None":
    c = Cluster(NODES, [], prepare=small_disk(200 << 20))

    def write_for(seconds: float, size: int) -> "str | None":
        began = saved = now()
        while now() - began < seconds or saved < now() - 1:
            rows = [
                {"source": f"k/{i % 4}", "key": random.randrange(20000), "value": random.getrandbits(50)}
                for i in range(size)
            ]
            code, answer = c.request(0, "POST", "/v1/write", {"writer": f"w{now()}", "seq": 1, "updates": rows})
            saved = now() if code == 200 else saved
            if now() - saved > 15:
                return f"{code} {answer.get('message')}"
            sleep(0.03)
        return None

    if refusal := write_for(4, 3000):
        raise CannotRun(refusal)
    minority = c.members[-((NODES - 1) // 2) :][control:]
    c.kill(*minority[:DEAD])
    for i in minority[DEAD:]:
        disk = os.statvfs(f"{c.dir}/n{i}")
        with open(f"{c.dir}/n{i}/other", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - (1 << 20))
    refusal = write_for(20, 1000)
    c.show(0)
    log("in use, in kB:", [c.used(i) >> 10 for i in c.members], "health:", c.status(0).get("health"))
    return refusal and f"expected: writes go on, as most disks are nearly empty. Got, for 15 s: {refusal}"


main(test)
