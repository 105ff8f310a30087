#!/usr/bin/env python3
"""Crashes in checkpoints of all the state must not stop later ones, on disks with room for 3 times the state.

Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes hold about 20 MB in `Table`s. All are killed when a checkpoint has written most of that again, three times
over. The control leaves that out. It cannot run if a kill finds no such checkpoint.
"""

from lib import *

own_mounts()

STATE, KILLS = 20_500_000, int(os.environ.get("KILLS", 3))


def await_burst(c: Cluster, size: float) -> None:
    "Returns once the first node has written so much within a second, whatever it has deleted meanwhile."
    sizes, recent = {}, []
    while not recent or recent[-1][1] - recent[0][1] < size:
        for path in c.segments(0):
            try:
                sizes[path] = os.path.getsize(path)
            except FileNotFoundError:
                pass
        recent = [it for it in recent if now() - it[0] < 1] + [(now(), sum(sizes.values()))]
        sleep(0.001)


def test(control: bool) -> "str | None":
    books = Books(float(os.environ.get("TIMES", 3)) * STATE / Books.BYTES)
    c, kills, struck = books.c, [], []
    if not (books.rewrite(60) and books.backup()):
        raise CannotRun("the rows were not rewritten")

    def kill_in_bursts() -> None:
        for _ in range(KILLS):
            await_burst(c, float(os.environ.get("PART", 0.85)) * STATE)
            struck.append(now())
            c.kill(*c.members)
            log("killed, with", [c.used(i) >> 20 for i in c.members], "MB in use")
            for i in c.members:
                c.start(i)
            kills.append(now())
        sleep(600)  # The nodes end with the thread that started them.

    if not control:
        threading.Thread(target=kill_in_bursts, daemon=True).start()
    rounds_after = 0
    while rounds_after < 4:
        rounds_after += control or len(kills) == KILLS
        if not (books.rewrite(30) and books.backup(lambda: any(now() - at < 2 for at in struck))):
            return books.stall()
        if not rounds_after and now() - T0 > 90:
            raise CannotRun(f"only {len(kills)} of {KILLS} kills found a checkpoint")


main(test)
