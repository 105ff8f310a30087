#!/usr/bin/env python3
"""A node that has lost old segments is a `replica` and passes /readyz before its history is refilled. So history is lost
though each disk is harmed only after the one before is a replica again.

Needs Linux, Python 3.9 and 1 GB of disk. Three nodes with default settings hold about 180 MB of history, and a named sink needs all.
One after another, the leader last, each is stopped, loses its oldest segments (HARM=drop), or gets a flipped bit in each 64 KB of them (HARM=flip),
and is started. The next is taken once /readyz passes and every node calls every node a replica.
With --control the next is taken only once `missing_history` is gone too.
"""

# Also: HARM=flip
from lib import *

HARM = os.environ.get("HARM", "drop")


def test(control):
    c = Cluster(3)
    first = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", first)
    updates, seq = json.dumps([{"source": "acc", "value": random.getrandbits(40)} for _ in range(50000)]), 1
    while len(c.segments(0)) < 12 and seq < 5000:
        code = c.request(
            seq % 3, "POST", "/v1/write", f'{{"writer": "w", "seq": {seq + 1}, "updates": {updates}}}', 30
        )[0]
        seq += code == 200
    sleep(2)
    leader = c.leader()
    for i in sorted(c.members, key=lambda i: i == leader):
        c.kill(i)
        for path in c.segments(i)[:10]:
            if HARM == "drop":
                os.remove(path)
                continue
            with open(path, "r+b") as file:
                for at in range(60000, os.path.getsize(path), 65536):
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at)
        c.start(i)
        took = c.whole(60)
        if took is None:
            raise CannotRun(f"n{i} did not become a replica")
        log(f"n{i} is ready and a replica after {took} s, with missing_history =", c.status(i)["missing_history"])
        began = now()
        while control and now() - began < 60 and (now() - began < 1 or c.status(i)["missing_history"]):
            sleep(0.2)
    began, code = now(), 0
    sleep(5)
    # The sink has to get through all that was written.
    last, goal = first, c.status(0)["saved_wave"]
    while now() - began < 70 and last < goal:
        for code, frame in c.frames(0, f"signals=v/acc&empty=true&sink=billing&after={last}", 10):
            if code == 410:
                c.show()
                return f"expected: the named sink goes on after wave {last}. Got: {code} {frame}"
            if (last := frame.get("wave", last)) >= goal:
                break
    if last < goal:
        raise CannotRun(f"the sink got to wave {last} of {goal}")


main(test)
