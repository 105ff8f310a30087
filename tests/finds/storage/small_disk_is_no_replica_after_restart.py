#!/usr/bin/env python3
"""A node whose disk is too small for a named sink's history says that it is full, and is a replica once the sink commits.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings. Disks of 24, 24 and 12 MB. A sink holds 71% of the larger (control: 55%). Writes go on without the third
node, which must delete none of that history, even after a restart. EVENT=wipe empties its folder too.
With SINK=0 no sink is named. The node then leaves old history to the others, and is a replica all along.
"""
# Also: EVENT=wipe
# Also: SINK=0

from lib import *

own_mounts()
DISK, SMALL, PERCENT = 24 << 20, int(os.environ.get("SMALL", 12)) << 20, int(os.environ.get("PERCENT", 71))


def test(control: bool) -> "str | None":
    c, has_sink = (
        Cluster(3, [], prepare=lambda c, i: small_disk(DISK if i < 2 else SMALL)(c, i)),
        "SINK" not in os.environ,
    )
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    commit = lambda wave: c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": wave})[0] == 200
    if has_sink and not commit(held):
        raise CannotRun("no commit")
    seq, oldest = 1, c.segments(2)[0]
    while c.used(0) * 100 // DISK < (PERCENT if has_sink and not control else 55):
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(8000)], 4):
            break
        sleep(0.02)
    if c.used(0) < SMALL:
        return f"expected: writes go on without the small disk. Got: they stop at {c.used(0)} bytes"
    if has_sink and "full" not in str(probe := c.request(2, "GET", "/readyz")):
        return f"expected: the node says that its disk is full. Got: {probe}"
    if not has_sink and c.whole(20) is None:
        return "expected: all are replicas before the restart. Got: they are not"
    c.show(2), c.kill(2)
    if is_wiped := os.environ.get("EVENT") == "wipe":
        c.wipe(2)
    c.start(2), sleep(12 if has_sink else 1)
    if has_sink and not is_wiped and oldest not in c.segments(2):
        return "expected: the node keeps its share of the sink's history. Got: its oldest segment is gone"
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    if code != 200:
        return f"expected: wave {held}. Got: {code} {answer}"
    if has_sink and not commit(c.status(0)["saved_wave"]):
        return "expected: the sink can commit. Got: it cannot"
    waited = c.whole(62)
    c.show(2)
    return None if waited is not None else "expected: the restarted node is a replica within 60 s. Got: it is not"


main(test)
