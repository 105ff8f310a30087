#!/usr/bin/env python3
"""A drain that writes almost nothing is admitted, and a named sink loses all its history at once.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, 11 nodes with equal disks, no fault. A sink commits once. The keepers fill first and delete their oldest history,
which is fine as they are a minority. Then the emptiest node is drained, and they are no longer one.
In the control the writes end before a keeper has deleted anything. EVENT=evict: the node dies in place of the drain.
"""
# Also: EVENT=evict

from lib import *

own_mounts()
DISK, NODES, EVENT = 16 << 20, int(os.environ.get("NODES", 11)), os.environ.get("EVENT", "drain")


def test(control: bool) -> "str | None":
    c = Cluster(NODES, ["evict_after_s=3"] if EVENT == "evict" else [], prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    read = lambda: c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10)
    seq, more = 1, 0 if control else int(os.environ.get("MORE", 100))
    while (is_low := max(percents()) < (60 if control else 70)) or more:
        seq, more = seq + 1, more - (not is_low)
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(8000)], 5):
            raise CannotRun(f"no write at {percents()}")
        sleep(0.02)
    sleep(2)
    status = c.status(0)
    log("in use, in percent:", percents(), status["health"], status["problems"], "can lose", status["can_lose"])
    if read()[0] != 200:
        raise CannotRun("the history was gone before the drain")
    for _ in range(int(os.environ.get("DRAINS", 1))):
        leaver = min(c.members[1:], key=c.used)
        if EVENT == "evict":
            c.kill(leaver), sleep(6)
        else:
            command = [c.program, "drain", f"n{leaver}", "--http", f"127.0.0.1:{c.ports[0][1]}"]
            done = subprocess.run(command, capture_output=True, text=True, timeout=30)
            log((done.stdout + done.stderr).strip())
            if done.returncode:
                break
            c.procs[leaver].wait(30)
        c.members.remove(leaver), sleep(2)
        log(percents(), c.status(0)["problems"])
    code, answer = read()
    if code != 200:
        return f"expected: a refusal, or wave {held}, which the sink holds. Got: {code} {answer}"
    c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": c.status(0)["saved_wave"]})
    is_written = c.write("w", seq + 1, [{"source": "acc", "value": 1}], 20)
    return None if is_written else "expected: writes go on once the sink has caught up. Got: they do not"


main(test)
