#!/usr/bin/env python3
"""A drain that has the history cut again is not checked if the `k` of states stays. It costs a named sink its history.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, and no fault. Ten nodes write history for a sink until the keepers' disks are 68% full (control: 35%).
They are drained to five, of which three were keepers. Each drain must be refused, or end and leave the sink its history.
"""

from lib import *

own_mounts()
DISK, PERCENT = 24 << 20, int(os.environ.get("PERCENT", 68))


def test(control: bool) -> "str | None":
    c = Cluster(10, [], prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while max(percents()) < (35 if control else PERCENT):
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(10000)]):
            raise CannotRun("no write")
        sleep(0.02)
    sleep(2)
    while len(c.members) > 5:
        leaver, code = (min if len(c.members) > 7 else max)(c.members[1:], key=c.used), 503
        log("in use, in percent:", percents(), f"n{leaver} is drained")
        while code == 503:
            code, answer = c.request(0, "POST", "/v1/drain", {"node": f"n{leaver}"}, timeout=25)
        if code != 200:
            break
        c.procs[leaver].wait(30), c.members.remove(leaver)
    sleep(2)
    log("the last drain:", code, answer, percents(), c.status(0).get("problems"))
    read, body = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    if read != 200:
        return f"expected: a refusal, or wave {held}, which the sink holds. Got: {read} {body}"
    return None if code in (200, 429) else "expected: the drain is done or refused. Got: neither in 25 s"


main(test)
