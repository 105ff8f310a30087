#!/usr/bin/env python3
"""A drain from six nodes to five is admitted, and fills all disks past the step at which writes stop. A later one never ends.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, no fault. Ten nodes write history for a sink until the keepers' disks are 66% full (control: 30%).
A keeper and another node are drained in turn. Each drain must be refused, or end and leave writes going.
EVENT=hang goes on to three nodes, and asks only that each drain is refused or ends.
"""
# Also: EVENT=hang

from lib import *

own_mounts()
DISK, PERCENT, HANG = 16 << 20, int(os.environ.get("PERCENT", 66)), os.environ.get("EVENT") == "hang"


def test(control: bool) -> "str | None":
    c = Cluster(10, [], prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while max(percents()) < (30 if control else PERCENT):
        seq += 1
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(8000)]):
            raise CannotRun("no write")
        sleep(0.02)
    sleep(2)
    for pick in [max, min, max, min, max] + [min, max] * HANG:
        leaver = pick(c.members, key=c.used)
        asked = next(i for i in c.members if i != leaver)
        log("in use, in percent:", percents(), f"n{leaver} is drained")
        command = [c.program, "drain", f"n{leaver}", "--http", f"127.0.0.1:{c.ports[asked][1]}"]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=30)
        except subprocess.TimeoutExpired:
            c.show(asked)
            return f"expected: the drain is done or refused. Got: neither in 30 s, at {percents()}"
        if done.returncode:
            return log(done.stderr.strip())
        c.procs[leaver].wait(30), c.members.remove(leaver), sleep(2)
        seq += 1
        if not HANG and not c.write("w", seq, [{"source": "acc", "value": 1}], 10):
            answer = c.request(asked, "POST", "/v1/write", {"writer": "z", "seq": 1, "updates": []})
            return f"expected: a refusal, or that writes go on. Got: disks at {percents()}, and {answer}"
    log(percents(), c.request(asked, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10))


main(test)
