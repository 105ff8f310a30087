#!/usr/bin/env python3
"""Replacing a node fails with "disks are full of history" for a named sink that is connected and commits every second.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, and a state of under a third of the disks. In the control the sink has no name.
"""

from lib import *

own_mounts()
DISK = 32 << 20


def test(control: bool) -> "str | None":
    c = Cluster(3, [], prepare=small_disk(DISK))
    for seq in range(1, 46):
        rows = [
            {"source": f"k/{seq % 4}", "key": seq * 10000 + k, "value": random.getrandbits(40)} for k in range(10000)
        ]
        if not c.write("fill", seq, rows):
            raise CannotRun("no write")
    at = ["--http", f"127.0.0.1:{c.ports[0][1]}"]
    name = [] if control else ["--sink", "billing"]
    atexit.register(subprocess.Popen([c.program, "watch", "v/*", *name, *at], stdout=subprocess.DEVNULL).kill)

    def write() -> None:
        for seq in range(1, 10**6):
            c.write("w", seq, [{"source": "acc", "value": 1}]), sleep(0.05)

    threading.Thread(target=write, daemon=True).start()
    sleep(4)
    for _ in range(3):
        c.start(c.add())
        if c.whole(30) is None:
            raise CannotRun("the new node is no replica")
        leaver = c.members[1]
        done = subprocess.run([c.program, "drain", f"n{leaver}", *at], capture_output=True, text=True, timeout=40)
        if done.returncode:
            return f"expected: the drain. Got, at {[c.used(i) * 100 // DISK for i in c.members]}%: {done.stderr}"
        c.procs[leaver].wait(30), c.members.remove(leaver), sleep(2)
    return None


main(test)
