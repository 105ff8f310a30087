#!/usr/bin/env python3
"""Two nodes of five are down, and the operator adds one. The disks fill, and writes stay stopped after the two are back.

Imports lib.py of tests/finds/storage. Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, and disks of TIMES (4.5) times their share of a backup. The control adds no node.
REPLACE=1: the two never return, and two new nodes take their places.
"""

from lib import *

own_mounts()
KEYS, STATE, REPLACE = 10000, 10_200_000, "REPLACE" in os.environ
DISK = int(STATE / 2 * float(os.environ.get("TIMES", 4.5)))


def row(book: int, key: int) -> dict:
    return {"source": f"m/{book}", "key": key, "value": 7 * random.getrandbits(36) + 1}


def test(control: bool) -> "str | None":
    c = Cluster(5, [], Books.graph("book"), prepare=small_disk(DISK))
    use = lambda: [c.used(i) * 100 // DISK for i in c.members]
    for seq, first in enumerate(range(0, KEYS, 250), 1):
        if not c.write("fill", seq, [row(book, key) for book in range(4) for key in range(first, first + 250)]):
            raise CannotRun("the state was not written")
    command = [c.program, "backup", c.dir + "/backup", "--http", f"127.0.0.1:{c.ports[0][1]}"]
    subprocess.run(command, check=True, capture_output=True, timeout=30)
    saved = [now()]

    def trickle() -> None:
        for seq in range(1, 10**6):
            rows = [row(random.randrange(4), random.randrange(KEYS)) for _ in range(100)]
            while not c.write("gw", seq, rows):
                pass
            saved.append(now())
            sleep(0.03)

    threading.Thread(target=trickle, daemon=True).start()
    sleep(3)
    away = [i for i in c.members if i != c.leader()][-2:]
    c.kill(*away)
    sleep(20)
    log("two are down:", use(), f"the last write was {now() - saved[-1]:.0f} s ago")
    for _ in range(0 if control else 2 if REPLACE else 1):
        c.start(c.add())
    sleep(float(os.environ.get("FOR", 35)))
    log("later:", use(), f"the last write was {now() - saved[-1]:.0f} s ago")
    if REPLACE and not control:
        for i in away:
            c.members.remove(i)
            log("the drain:", c.request(c.members[0], "POST", "/v1/drain", {"node": f"n{i}"}, timeout=5))
    else:
        [c.start(i) for i in away]
    if "--restart" in sys.argv:
        c.kill(*c.members)
        [c.start(i) for i in c.members]
    if c.whole(int(os.environ.get("PATIENCE", 40))) is None:
        c.show(c.members[0])
        log(use())
        if now() - saved[-1] > 20:
            return f"expected: the cluster goes on. Got: the last write was {now() - saved[-1]:.0f} s ago"
        raise CannotRun("writes go on, but the cluster is not whole")


main(test)
