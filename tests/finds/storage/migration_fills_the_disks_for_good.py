#!/usr/bin/env python3
"""A migration is applied, or refused for lack of room. Either way writes and checkpoints must go on.

Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes hold 16 MB of state, all of which is migrated. Disks of 3.5 times that lack the room, and those of 5 times have it.
The control leaves the migration out.
"""
# Also: TIMES=5

from lib import *

own_mounts()

TIMES = float(os.environ.get("TIMES", 3.5))


def test(control: bool) -> "str | None":
    books = Books(TIMES)
    if not control:
        code, answer = books.c.request(0, "POST", "/v1/graph", {"graph": books.graph("book_v2")}, timeout=30)
        log("the change:", code, answer)
        if not (code == 200 if TIMES >= 5 else code == 429 and "disks are full" in str(answer)):
            books.c.show()
            return f"expected: it is applied if it fits, or else refused with the cause. Got: {code} {answer}"
    for _ in range(3):
        if not (books.rewrite(5) and books.backup()):
            return books.stall()


main(test)
