#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A reactor hangs, and others of its kind, which share no input with it, have no output until the time-out.
# The time-out is long here, so that a busy machine is not taken for the bug. In the control they are of another kind.
from lib import *

OTHERS = 100


def test() -> int:
    kind = "ratchet" if CONTROL else "unruly"
    c = Cluster(
        [source("a"), *(source(f"b/{i}") for i in range(OTHERS))],
        [reactor("hangs", "unruly", ["a"]), *(reactor(f"other/{i}", kind, [f"b/{i}"]) for i in range(OTHERS))],
        settings=["reactor_timeout_ms=60000"],
    )
    c.read("other/*")
    c.write(("a", 1), *((f"b/{i}", 7) for i in range(OTHERS)))
    code, answer = c.firm("GET", "/v1/read?signals=other/*", seconds=10, timeout=3)
    if code not in (0, 200, 503):
        raise CannotRun(f"the read got {code} {answer}")
    return judge("a read of the other reactors is answered within 10 s", True, code == 200)


main(test)
