#!/usr/bin/env python3
"""A node that has lost one segment file never gets back the blobs that were in it, yet says that its history is whole.
A later loss of another minority then costs a named sink its history.

Needs Linux and Python 3.9. Five nodes hold about 50 MB of state, with default settings. Two nodes in turn are stopped, lose one
segment file, and start. Once all are replicas with no `missing_history`, two others lose their disks.
With --control the same files are emptied and not removed, which loses the same bytes.
"""

from lib import *


def records(path):
    "How many records a segment has."
    data, at, count = open(path, "rb").read(), 0, 0
    while data[at : at + 3] == b"\xf7WF":
        at, count = at + 12 + int.from_bytes(data[at + 4 : at + 8], "little"), count + 1
    return count


def settle(c):
    began = now()
    while now() - began < 60:
        if c.whole(5) is not None and not any(c.status(i).get("missing_history", 1) for i in c.members):
            return sleep(2)
        sleep(0.3)
    c.show()
    raise CannotRun("the nodes did not become replicas")


def test(control):
    c = Cluster(
        5,
        ["segment_bytes=1000000"],
        {
            "sources": [{"name": "k", "merge": "sum_by_key"}],
            "reactors": [{"name": "total", "kind": "total", "inputs": ["k"]}],
        },
    )
    first = c.write("w", 1, [{"source": "k", "value": 1}])["wave"]
    c.commit("billing", first)
    for seq in range(2, 12):
        c.write(
            "w",
            seq,
            [{"source": "k", "key": seq * 100000 + key, "value": random.getrandbits(60)} for key in range(100000)],
        )
    sleep(2)
    # A restart after a reboot has all state written anew, so that some segments hold little but blobs.
    c.kill(4), c.reboot(4), c.start(4)
    settle(c)
    # Each node deletes its own segments that hold no wave, so not all have the same numbers.
    name = sorted(set.intersection(*({os.path.basename(path) for path in c.segments(i)} for i in (0, 1))))[-3]
    for seq in range(12, 18):
        c.write(
            "w",
            seq,
            [{"source": "k", "key": seq * 100000 + key, "value": random.getrandbits(60)} for key in range(100000)],
        )
    sleep(2)
    for i in (0, 1):
        c.kill(i)
        path = f"{c.folder(i)}/{name}"
        log(
            f"n{i} loses",
            os.path.basename(path),
            "of",
            len(c.segments(i)),
            "with",
            records(path),
            "records",
            [records(p) for p in c.segments(i)],
        )
        os.truncate(path, 0) if control else os.remove(path)
        c.start(i)
        settle(c)
    log("all are replicas, and none misses history")
    c.kill(2, 3), c.wipe(2, 3), c.start(2), c.start(3)
    settle(c)
    code, frame = next(c.frames(4, "signals=total&sink=billing", 20), (0, None))
    if code == 410:
        c.show()
        return f"expected: the named sink goes on after wave {first}. Got: {code} {frame}"
    if code != 200:
        raise CannotRun(f"{code} {frame}")


main(test)
