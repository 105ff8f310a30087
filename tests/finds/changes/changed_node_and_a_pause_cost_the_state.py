"""changes.md: the other copies outvote a node whose program computes otherwise. One node of three has such a program,
and another stands still for 2 s. The two that are left differ, and the reactor is quarantined.

PROGRAM is that of reactors.rs. In the control only the program's file differs.
"""

from pathlib import Path

from lib import *


def test() -> int:
    c = Cluster([source("x")], [reactor("book", "book", ["x"])])
    leader = c.leader()
    odd, other = (node for node in range(3) if node != leader)
    program, changed = Path(c.program).read_bytes(), Path(c.dir, "changed")
    changed.write_bytes(program + b"." if CONTROL else program.replace(b"thirteen", b"unlucky!"))
    changed.chmod(0o755)

    def write_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            c.write(("x", 13 if c.seq % 2 else 1, c.seq % 50), nodes=[leader])
            time.sleep(0.02)

    c.kill(odd)
    c.program = str(changed)
    c.start(odd)
    c.ready([odd])
    write_for(12)
    c.pause(other)
    write_for(2)
    c.resume(other)
    write_for(3)
    return judge("the quarantines", [], c.status()["quarantined"])


main(test)
