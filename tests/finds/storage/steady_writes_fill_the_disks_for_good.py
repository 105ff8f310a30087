#!/usr/bin/env python3
"""Steady writes must not stop checkpoints, on disks with room for 3.4 times the state. The manual asks for 3.

Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes hold 16 MB in `Table`s, whose rows get new values. Backups set when checkpoints are taken. There is no fault.
The control has disks twice as large.
"""

from lib import *

own_mounts()


def test(control: bool) -> "str | None":
    books = Books(float(os.environ.get("TIMES", 3.4)) * (2 if control else 1))
    for batches in (30, 30, 2, 30, 5, 10, 1, 20, 3, 30, 2, 15):
        if not (books.rewrite(batches) and books.backup()):
            return books.stall()


main(test)
