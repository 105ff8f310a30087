#!/usr/bin/env python3
"""While full disks refuse all writes, no meter can report, so none may go stale. `fresh_sum` would drop it, and trip an alarm.

Needs Linux, and root or user namespaces. A named sink that commits nothing fills three disks of 12 MB.
The control has no such sink.
"""

from lib import *

own_mounts()
FRESH_S = 10
GRAPH = {
    "sources": [{"name": "meter"}, {"name": "bulk"}],
    "reactors": [harness.reactor("stale", "stale_count", ["meter"], ms=1000 * FRESH_S)],
}


def test(control: bool) -> "str | None":
    c = Cluster(3, [], GRAPH, small_disk(12 << 20))
    reading = [{"source": "meter", "value": 1}]
    first = c.write("w", 1, reading)["wave"]
    if not control:
        c.commit("idle", first)
    for seq in range(2, 100 if control else 2000):
        bulk = [{"source": "bulk", "value": random.getrandbits(62)} for _ in range(5000)]
        if not c.write("w", seq, reading + bulk, FRESH_S + 2):
            break
    stale = harness.must(c.addresses(), "GET", "/v1/read?signals=stale")["values"]["stale"]
    return None if stale == 0 else f"expected: no stale meter. Got: {stale}"


main(test)
