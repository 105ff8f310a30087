#!/usr/bin/env python3
"""A node with a smaller disk, which has left old history to the others, is no replica after a restart while a named sink is behind.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings. Disks of 24, 24 and 12 MB. A sink holds 71% of the larger (control: 55%). The third node is restarted.
EVENT=wipe empties its folder too.
"""
# Also: EVENT=wipe

from lib import *

own_mounts()
DISK, SMALL, PERCENT = 24 << 20, int(os.environ.get("SMALL", 12)) << 20, int(os.environ.get("PERCENT", 71))


def test(control: bool) -> "str | None":
    c = Cluster(3, [], prepare=lambda c, i: small_disk(DISK if i < 2 else SMALL)(c, i))
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    if c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": held})[0] != 200:
        raise CannotRun("no commit")
    seq = 1
    while c.used(0) * 100 // DISK < (55 if control else PERCENT):
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(8000)], 4):
            break
        sleep(0.02)
    if c.whole(20) is None:
        raise CannotRun("not all are replicas before the restart")
    c.show(2), c.kill(2)
    if os.environ.get("EVENT") == "wipe":
        c.wipe(2)
    c.start(2), sleep(1)
    waited = c.whole(62)
    (
        c.show(2),
        log(
            waited,
            c.request(2, "GET", "/readyz"),
            c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10),
        ),
    )
    return None if waited is not None else "expected: the restarted node is a replica within 60 s. Got: it is not"


main(test)
