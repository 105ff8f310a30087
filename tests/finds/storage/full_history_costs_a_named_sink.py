#!/usr/bin/env python3
"""A named sink that commits nothing loses its history once that fills the disks' budget, since new writes go first.

Needs Linux and Python 3.9. Three nodes may keep 2 MB of history, and about 10 MB are written. With --control they have the default budget.
"""

from lib import *


def test(control):
    c = Cluster(3, [] if control else ["history_disk_bytes=2000000"])
    first = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    assert c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": first})[0] == 200
    for seq in range(2, 200):
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(40)} for _ in range(10000)]):
            break
    sleep(2)
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={first}", timeout=10)
    if code not in (200, 410):
        raise CannotRun(f"{code} {answer}")
    return code == 410 and f"expected: wave {first}, which the sink holds. Got: {answer}"


main(test)
