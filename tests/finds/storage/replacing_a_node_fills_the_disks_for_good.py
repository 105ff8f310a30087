#!/usr/bin/env python3
"""Adding a node and draining another fills disks of over the documented size, and writes stop for good. There is no fault.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Five nodes hold 800,000 keys (times SCALE) that never change, on disks of TIMES (3.5) times their share. The manual asks for 3.
One writer sends small batches. Up to five times, a node joins and another is drained. The control only waits.
"""

from lib import *

own_mounts()

SCALE, TIMES = int(os.environ.get("SCALE", 1)), float(os.environ.get("TIMES", 3.5))
KEYS, STATE = 200_000 * SCALE, 6_100_000 * SCALE
NAMES = [f"k/{i}" for i in range(4)]
GRAPH = {
    "sources": [{"name": n, "merge": "sum_by_key"} for n in NAMES] + [{"name": "x", "merge": "sum"}],
    "reactors": [{"name": "sum", "kind": "sum", "inputs": NAMES}],
}


def test(control: bool) -> "str | None":
    disk = int(STATE / 2 * TIMES)
    c = Cluster(5, [], GRAPH, prepare=small_disk(disk))
    for seq, first in enumerate(range(0, KEYS, 2000), 1):
        keys = range(first, first + 2000)
        rows = [{"source": n, "key": key, "value": 2**36 + random.getrandbits(35)} for n in NAMES for key in keys]
        if not c.write("fill", seq, rows):
            raise CannotRun("the state was not written")
    command = [c.program, "backup", c.dir + "/backup", "--http", f"127.0.0.1:{c.ports[0][1]}"]
    subprocess.run(command, check=True, capture_output=True, timeout=30)
    sleep(1)
    size = sum({s["signal"]: s["bytes"] for i in c.members for s in c.status(i)["largest_states"]}.values())
    log(f"the state has {size} bytes, and a disk has {2 * disk / size:.2f} times its share of that")
    if 2 * disk < 3.1 * size or c.whole(30) is None:
        raise CannotRun("the disks are too small for this state")
    saved = [now()]

    def trickle() -> None:
        for seq in range(1, 10**6):
            while not c.write("gw", seq, [{"source": "x", "key": key, "value": 1} for key in range(100)]):
                pass
            saved.append(now())
            sleep(0.02)

    threading.Thread(target=trickle, daemon=True).start()
    for _ in range(5):
        sleep(1)
        if not control:
            leader = c.leader()
            old = next(i for i in c.members if i != leader)
            c.start(c.add())
            sleep(float(os.environ.get("WAIT", 2)))
            code, answer = c.request(leader, "POST", "/v1/drain", {"node": f"n{old}"}, timeout=15)
            log("the drain of", old, "answers", code, answer)
            if code == 200:
                c.members.remove(old)
        if c.whole(int(os.environ.get("PATIENCE", 20))) is None:
            c.show()
            if sum(node["disk_failing"] for node in c.status(c.members[0])["nodes"]) >= 3:
                return f"expected: all are replicas again. Got: full disks, and the last write was {now() - saved[-1]:.0f} s ago"
            raise CannotRun("the cluster is not whole, for another cause")


main(test)
