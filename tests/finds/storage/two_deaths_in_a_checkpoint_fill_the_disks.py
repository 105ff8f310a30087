#!/usr/bin/env python3
"""Two nodes of five are killed as a whole checkpoint begins, and return after 12 s. The other disks stay full.

Imports lib.py of tests/finds/storage. Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, and disks of TIMES (4) times their share of a backup. The control kills none. DELAY=2 kills them between checkpoints.
"""

from lib import *

own_mounts()
os.environ["WAVEFRONT_LOG"] = "debug"
KEYS, STATE = 10000, 10_200_000
DISK = int(STATE / 2 * float(os.environ.get("TIMES", 4)))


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
    for _ in range(int(os.environ.get("ROUNDS", 2))):
        leader = c.leader()
        away = [i for i in c.members if i != leader][-2:]
        with open(f"{c.dir}/n{leader}.log") as lines:
            lines.read()
            began = now()
            while "checkpoint_whole" not in lines.read() and now() - began < 15:
                sleep(0.001)
        sleep(float(os.environ.get("DELAY", 0)))
        away = [] if control else away
        c.kill(*away)
        sleep(float(os.environ.get("FOR", 12)))
        [c.start(i) for i in away]
        log("the two are back:", use(), f"the last write was {now() - saved[-1]:.0f} s ago")
        checkpoint = c.status(leader)["checkpoint_wave"]
        if c.whole(int(os.environ.get("PATIENCE", 60))) is None:
            c.show(leader)
            count = sum(now() - it < 20 for it in saved)
            return (
                f"expected: the cluster recovers. Got: {use()} percent in use, checkpoint {checkpoint} and now "
                f"{c.status(leader)['checkpoint_wave']}, {count} writes in 20 s, the last {now() - saved[-1]:.0f} s ago"
            )
        log("whole:", use())
        sleep(3)


main(test)
