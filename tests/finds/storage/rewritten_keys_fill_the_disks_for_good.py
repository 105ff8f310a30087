#!/usr/bin/env python3
"""New values for the same keys fill disks of over the documented size, and writes stop for good. There is no fault.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes hold 400,000 keys in four `sum_by_key` sources, on disks of TIMES (3.6) times a backup of them. The manual asks for 3.
Random keys then get new values of the same size. Standard kinds, default settings. The control has disks twice as large.
"""

from lib import *

own_mounts()

KEYS, TIMES = 100_000, float(os.environ.get("TIMES", 3.6))
STATE = 3_070_000
NAMES = [f"k/{i}" for i in range(4)]
GRAPH = {
    "sources": [{"name": n, "merge": "sum_by_key"} for n in NAMES],
    "reactors": [{"name": "sum", "kind": "sum", "inputs": NAMES}],
}


def update(source: str, key: int) -> dict:
    return {"source": source, "key": key, "value": 2**36 + random.getrandbits(35)}


def test(control: bool) -> "str | None":
    disk = int(STATE * TIMES * (2 if control else 1))
    c = Cluster(3, [], GRAPH, prepare=small_disk(disk))
    state = lambda: sum({s["signal"]: s["bytes"] for i in c.members for s in c.status(i)["largest_states"]}.values())
    for seq, first in enumerate(range(0, KEYS, 1000), 1):
        if not c.write("fill", seq, [update(n, key) for n in NAMES for key in range(first, first + 1000)]):
            raise CannotRun("the state was not written")
    command = [c.program, "backup", c.dir + "/backup", "--http", f"127.0.0.1:{c.ports[0][1]}"]
    subprocess.run(command, check=True, capture_output=True, timeout=30)
    size = os.path.getsize(c.dir + "/backup")
    log(f"a backup has {size} bytes, the status counts {state()}, and a disk has {disk / size:.2f} times the backup")
    if disk < 3.1 * size:
        raise CannotRun("the disks are too small for this state")
    most = 0
    for seq in range(1, int(os.environ.get("BATCHES", 1500))):
        if not c.write("gw", seq, [update(random.choice(NAMES), random.randrange(KEYS)) for _ in range(400)], 15):
            if "--restart" in sys.argv:
                c.kill(*c.members)
                [c.start(i) for i in c.members]
                log("a write after a restart of all:", c.write("other", 1, [update("k/0", 0)], 60))
            c.show()
            return f"expected: writes go on. Got: none for 15 s, after {seq * 400} updates. The status had counted up to {most} bytes"
        most = max(most, state()) if seq % 25 == 0 else most
        sleep(0.015)
    log("the status counted up to", most)


main(test)
