#!/usr/bin/env python3
"""Nodes that start on disks which another program has filled delete a named sink's history at once, and not after 10 s.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings. The disks are full for 2 s. In the control the nodes run meanwhile.
"""

from lib import *

own_mounts()


def test(control: bool) -> "str | None":
    c = Cluster(3, prepare=small_disk(24 << 20))
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while c.used(0) < 6 << 20:
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(10000)]):
            raise CannotRun("no write")
    stopped = [] if control else c.members
    c.kill(*stopped)
    others = [f"{c.dir}/n{i}/other" for i in c.members]
    for path in others:
        subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=64k"], capture_output=True)
    for i in stopped:
        c.start(i)
    sleep(2)
    for path in others:
        os.remove(path)
    if not c.write("w", seq + 1, [{"source": "acc", "value": 1}]):
        return "expected: writes go on once there is room. Got: they do not"
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=20)
    return None if code == 200 else f"expected: wave {held}, which the sink holds. Got: {code} {answer}"


main(test)
