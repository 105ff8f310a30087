#!/usr/bin/env python3
"""One eviction takes a named sink's history, if the state and the log since it take a quarter of the keepers' disks.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
11 nodes with equal disks. The keepers fill first and leave the oldest history to the six others. Then one of those dies.
In the control there is no state.
"""

from lib import *

own_mounts()
DISK, BATCHES = 16 << 20, int(os.environ.get("BATCHES", 40))


def test(control: bool) -> "str | None":
    c = Cluster(11, ["evict_after_s=3"], prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    read = lambda: c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    for seq in range(1, 1 if control else BATCHES + 1):
        rows = [{"source": f"k/{seq % 4}", "key": seq * 5000 + k, "value": random.getrandbits(44)} for k in range(5000)]
        if not c.write("fill", seq, rows):
            raise CannotRun("the state was not written")
    log("with the state, in percent:", percents(), c.status(0)["usage"])
    seq, more = 1, 100
    while (is_low := max(percents()) < 70) or more:
        seq, more = seq + 1, more - (not is_low)
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(8000)], 5):
            raise CannotRun(f"no write at {percents()}")
    sleep(2)
    status = c.status(0)
    log(percents(), status["health"], status["problems"], status.get("sinks_at_risk"), len(status["nodes"]), "nodes")
    if read()[0] != 200:
        raise CannotRun("the history was gone before the death")
    leaver = min(c.members[1:], key=c.used)
    c.kill(leaver), c.members.remove(leaver), sleep(9)
    log(percents(), c.status(0)["problems"])
    code, answer = read()
    return None if code == 200 else f"expected: wave {held}, which the sink holds. Got: {code} {answer}"


main(test)
