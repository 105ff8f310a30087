#!/usr/bin/env python3
"""When the state outgrows the disks, writes must get 429 with the cause, and go on once there is room.

Needs Linux, Python 3.9, and root or user namespaces: each of three nodes gets a tmpfs of 128 MB, most of which another file takes.
Keys are written until a write is refused. Then that file is removed. With --control there is no such file, and 40 batches are written.
REBOOT=1: while writes are refused, a backup is taken and a node reboots. Both need a checkpoint, for which room must be left.
"""

# Also: REBOOT=1
from lib import *

own_mounts()

GRAPH = {
    "sources": [{"name": "k", "merge": "sum_by_key"}],
    "reactors": [{"name": "total", "kind": "total", "inputs": ["k"]}],
}
KEYS, REBOOT = 20000, "REBOOT" in os.environ


def batch(seq):
    draw = random.Random(seq)
    return [{"source": "k", "key": seq * KEYS + key, "value": draw.getrandbits(36)} for key in range(KEYS)]


def test(control):
    c, seq, saved_at = Cluster(3, [], GRAPH, prepare=small_disk(128 << 20)), 1, now()
    others = [] if control else [f"{c.dir}/n{i}/other" for i in c.members]
    # So that all have made their reserves of 4 MB, and none is left with less room than the others.
    sleep(3 * REBOOT)
    for path in others:
        with open(path, "wb") as file:
            file.write(bytes((114 if REBOOT else 118) << 20))
    while seq <= (40 if control else 400):
        code, answer = c.request(0, "POST", "/v1/write", {"writer": "w", "seq": seq, "updates": batch(seq)})
        if code == 200:
            seq, saved_at = seq + 1, now()
        elif code == 429 and "disks are full" in str(answer):
            break
        elif now() - saved_at > 20:
            c.show()
            return f"expected: 429 with the cause. Got, after 20 s without a write: {code} {answer}"
    log("batch", seq, "got", code, answer)
    if code == 200 and not control:
        raise CannotRun("the disks did not fill")
    if REBOOT and not control:
        # The first refusal may last only until a checkpoint has shown the state's size.
        while c.write("w", seq, batch(seq), 3):
            seq += 1
        if (days := c.status(0)["days_until_full"]) != 0:
            return f"expected: 0 days until the disks are full. Got: {days}"
        node = next(i for i in (1, 2) if i != c.leader())
        c.kill(node), c.reboot(node), c.start(node)
        if c.whole(30) is None:
            c.show()
            return "expected: the node is a replica again on the full disks. Got: it is not"
        command = [c.program, "backup", c.dir + "/backup", "--http", f"127.0.0.1:{c.ports[0][1]}"]
        if (done := subprocess.run(command, capture_output=True, text=True, timeout=30)).returncode:
            return f"expected: a backup. Got: {done.stderr}"
    for path in others:
        os.remove(path)
    if not c.write("w", seq, batch(seq), 60) or c.whole() is None:
        c.show()
        return "expected: the cluster goes on once there is room. Got: it does not"
    expected = sum(update["value"] for each in range(1, seq + 1) for update in batch(each))
    got = c.request(0, "GET", "/v1/read?signals=total")[1]["values"]["total"]
    return int(got) != expected and f"expected {expected}, got {got}"


main(test)
