#!/usr/bin/env python3
"""Two processes of five are down for up to 30 s. The other three fill their disks, and writes stay stopped after the two are back.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Five nodes hold 800,000 keys, some of which get new values, on disks of TIMES (5.5) times their share. The manual asks for 3.
The control stops no node, and has the same writes. --restart restarts all nodes before the verdict.
"""

from lib import *

own_mounts()

TIMES, NODES = float(os.environ.get("TIMES", 5.5)), int(os.environ.get("NODES", 5))
KEYS, STATE = 200_000, 6_100_000
NAMES = [f"k/{i}" for i in range(4)]
GRAPH = {
    "sources": [{"name": n, "merge": "sum_by_key"} for n in NAMES],
    "reactors": [{"name": "sum", "kind": "sum", "inputs": NAMES}],
}


def update(source: str, key: int) -> dict:
    return {"source": source, "key": key, "value": 2**36 + random.getrandbits(35)}


def test(control: bool) -> "str | None":
    share = 1 if NODES <= 3 else 0.5
    disk = int(STATE * share * TIMES)
    c = Cluster(NODES, [], GRAPH, prepare=small_disk(disk))
    for seq, first in enumerate(range(0, KEYS, 2000), 1):
        if not c.write("fill", seq, [update(n, key) for n in NAMES for key in range(first, first + 2000)]):
            raise CannotRun("the state was not written")
    saved = [now()]

    def trickle() -> None:
        for seq in range(1, 10**6):
            rows = [update(random.choice(NAMES), random.randrange(KEYS)) for _ in range(300)]
            while not c.write("gw", seq, rows):
                pass
            saved.append(now())
            sleep(0.02)

    threading.Thread(target=trickle, daemon=True).start()
    sleep(3)
    away = [] if control else [i for i in c.members if i != c.leader()][: (NODES - 1) // 2]
    c.kill(*away)
    end = now() + float(os.environ.get("FOR", 30))
    while now() < end and now() - saved[-1] < 3:
        sleep(0.2)
    [c.start(i) for i in away]
    log("all nodes are back. Percent of each disk in use:", [c.used(i) * 100 // disk for i in c.members])
    if "--restart" in sys.argv:
        c.kill(*c.members)
        [c.start(i) for i in c.members]
    if c.whole(int(os.environ.get("PATIENCE", 25))) is None:
        c.show()
        state = sum({s["signal"]: s["bytes"] for i in c.members for s in c.status(i)["largest_states"]}.values())
        log(f"a disk has {disk / state / share:.2f} times its share of the state that the status counts now")
        return f"expected: the cluster goes on. Got: full disks, and the last write was {now() - saved[-1]:.0f} s ago"


main(test)
