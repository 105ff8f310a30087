#!/usr/bin/env python3
"""Syncs that fail for 13 s make nodes delete history, though their disks have room and have lost nothing.

Needs Linux, Python 3.9 and a C compiler. Three nodes with default settings hold two segments each, and a named sink needs both.
All syncs of segments fail with EIO for 13 s, as when shared storage is away. With --control they fail for 5 s.
"""

from lib import *


def test(control):
    c = Cluster(3, prepare=failing_disk)
    first = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", first)
    for seq in range(2, 230):
        c.write("w", seq, [{"source": "acc", "value": random.getrandbits(40)} for _ in range(20000)])
    sleep(1)
    read = lambda: c.request(0, "GET", f"/v1/read?signals=v/acc&wave={first + 1}", timeout=10)
    before = read()
    assert before[0] == 200, before
    log("the nodes hold", list(map(c.used, c.members)), "bytes, and", shutil.disk_usage(c.dir).free, "are free")
    fail(c, c.members, SYNC)
    sleep(5 if control else 13)
    fail(c, c.members, 0)
    if not c.write("w", 230, [{"source": "acc", "value": 1}]) or c.whole() is None:
        return "expected: the cluster goes on. Got: it does not"
    sleep(2)
    log("the nodes hold", list(map(c.used, c.members)))
    if (got := read()) != before:
        c.show()
        return f"expected: {before}, as before. Got: {got}"


main(test)
