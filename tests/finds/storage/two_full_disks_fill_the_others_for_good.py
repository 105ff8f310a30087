#!/usr/bin/env python3
"""Another program fills two disks of five for 15 s. The cluster then fills all five by itself, and writes stop for good.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Five nodes hold 800,000 keys, some of which get new values, on disks of TIMES (5.5) times their share. The manual asks for 3.
The control has no other program, and the same writes. FULL=3 fills a majority. --restart restarts all nodes before the verdict.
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
    files = [] if control else [f"{c.dir}/n{i}/other" for i in range(int(os.environ.get("FULL", (NODES - 1) // 2)))]
    for path in files:
        subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=64k"], capture_output=True)
    sleep(float(os.environ.get("FOR", 15)))
    [os.remove(path) for path in files]
    log("the other files are gone. Percent of each disk in use:", [c.used(i) * 100 // disk for i in c.members])
    sleep(12)  # A disk counts as failing for 10 s.
    if "--restart" in sys.argv:
        c.kill(*c.members)
        [c.start(i) for i in c.members]
    if c.whole(int(os.environ.get("PATIENCE", 15))) is None:
        c.show()
        state = sum({s["signal"]: s["bytes"] for i in c.members for s in c.status(i)["largest_states"]}.values())
        log(f"a disk has {disk / state / share:.2f} times its share of the state that the status counts now")
        return f"expected: the cluster goes on. Got: full disks, and the last write was {now() - saved[-1]:.0f} s ago"


main(test)
