#!/usr/bin/env python3
"""A crash in a checkpoint of all the state must not stop later ones, on disks with room for 3 times the state.

Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes hold about 20 MB in `Table`s. All are killed when a checkpoint has written most of that again. The control leaves that out.
"""

from lib import *

own_mounts()

STATE = 20_500_000


def test(control: bool) -> "str | None":
    books = Books(float(os.environ.get("TIMES", 3)) * STATE / Books.BYTES)
    c, killed = books.c, threading.Event()
    if not (books.rewrite(60) and books.backup()):
        raise CannotRun("the rows were not rewritten")

    def kill_in_a_burst() -> None:
        recent = []
        while not recent or recent[-1][1] - min(used for _, used in recent) < 0.85 * STATE:
            recent = [it for it in recent if now() - it[0] < 0.3] + [(now(), c.used(0))]
            sleep(0.001)
        c.kill(*c.members)
        for i in c.members:
            c.start(i)
        killed.set()
        sleep(600)  # The nodes end with the thread that started them.

    if not control:
        threading.Thread(target=kill_in_a_burst, daemon=True).start()
    for _ in range(6):
        if not (books.rewrite(30) and books.backup()):
            return books.stall()
    log("killed:", killed.is_set())


main(test)
