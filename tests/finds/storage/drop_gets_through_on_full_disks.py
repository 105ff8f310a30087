#!/usr/bin/env python3
"""A named sink can be dropped however long other programs have kept all disks full, and it loses nothing until then.

Needs root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes, and a sink that holds a third of each disk. Another program takes the rest for good. Reads use up half of
the reserves, so that waves are held, and all nodes are restarted. The control leaves the restart out.
EVENT=commit: the sink commits in place of the drop.
"""

# Also: EVENT=commit
from lib import *

own_mounts()
DISK = 2 << 20


def test(control: bool) -> "str | None":
    c = Cluster(3, prepare=small_disk(DISK))
    held = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while c.used(0) < DISK // 3:
        seq += 1
        if not (
            receipt := c.write("w", seq, [{"source": "acc", "value": random.getrandbits(44)} for _ in range(2000)])
        ):
            raise CannotRun("no write")
        sleep(0.02)
    segments = [set(c.segments(i)) for i in c.members]
    for i in c.members:
        subprocess.run(["dd", "if=/dev/zero", f"of={c.dir}/n{i}/other", "bs=64k"], capture_output=True)
    sleep(2)
    if (answer := c.request(0, "GET", f"/v1/read?signals=v/acc&wave={held}", timeout=10))[0] != 200:
        return f"expected: reads go on. Got: {answer}"
    began = now()
    while "commit or drop" not in str(answer := c.request(0, "GET", "/v1/read?signals=v/acc", timeout=10)):
        if now() - began > 200:
            return f"expected: reads are refused with the cause before the reserves are gone. Got: {answer}"
    log("waves are held:", answer)
    if not control:
        c.kill(*c.members)
        [c.start(i) for i in c.members]
    sleep(12)
    code, answer = c.request(1, "POST", "/v1/write", {"writer": "z", "seq": 1, "updates": []})
    if code != 429:
        return f"expected: 429. Got: {code} {answer}"
    if not all(segments[i] <= set(c.segments(i)) for i in c.members):
        return "expected: no node deletes what the sink is owed. Got: segments are gone"
    if os.environ.get("EVENT") == "commit":
        answer = c.request(1, "POST", "/v1/sinks/billing/commit", {"wave": receipt["wave"]}, timeout=10)
    else:
        answer = c.request(1, "DELETE", "/v1/sinks/billing", timeout=10)
    if answer[0] != 200:
        return f"expected: the command gets through. Got: {answer}"
    if not c.write("w", seq + 1, [{"source": "acc", "value": 1}], 20):
        c.show()
        return "expected: writes go on. Got: they do not"
    return None


main(test)
