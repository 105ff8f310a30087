#!/usr/bin/env python3
"""With most disks full, but not all, writes must get 429 "disks are full".

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes have a tmpfs each. Another file fills two of them. The control fills all three.
"""

from lib import *

own_mounts()


def test(control: bool) -> "str | None":
    c = Cluster(int(os.environ.get("NODES", 3)), [], prepare=small_disk(32 << 20))
    load, leader = Load(c, size=2000), c.leader()
    sleep(1)
    order = sorted(c.members, key=lambda i: (i == leader) == ("--followers" in sys.argv))
    full = c.members if control else order[: len(order) // 2 + 1]
    while now() - load.last_ack < 3:
        for i in full:
            subprocess.run(f"cat /dev/zero >> {c.dir}/n{i}/other", shell=True, stderr=subprocess.DEVNULL)
        if now() - T0 > 30:
            raise CannotRun("writes did not stop")
        sleep(0.05)
    sleep(15)
    batch = {"writer": "probe", "seq": 1, "updates": [{"source": "acc", "value": 0}]}
    answers = {i: c.request(i, "POST", "/v1/write", batch) for i in c.members}
    log("full:", full, "leader:", leader, "seconds without a write:", round(now() - load.last_ack))
    c.show()
    if any(code != 429 or "disks are full" not in str(answer) for code, answer in answers.values()):
        return f"expected 429 with the cause, got {answers}"


main(test)
