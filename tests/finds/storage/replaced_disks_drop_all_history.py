#!/usr/bin/env python3
"""Refilled history can only be deleted all at once. So once the history has grown to its budget, replacing two disks of three, one after
the other, soon costs all history from before, and a named sink that needs a third of the budget loses it too.

Needs Linux, Python 3.9 and 700 MB of disk. Three nodes have history_disk_bytes = 200 MB. While one writer sends a small batch every 10 ms,
another writes 170 MB. A named sink is 30 MB behind. Two nodes in turn start on empty folders, and each is a replica with no
`missing_history` before the next. Then 40 MB more are written.
With --control those nodes restart on their own folders. With SINK=0 there is no named sink, and only 10 MB more are written.
"""

from lib import *

SINK = os.environ.get("SINK") != "0"


def test(control):
    c, waves = Cluster(3, ["history_disk_bytes=200000000"]), []
    updates = json.dumps([{"source": "acc", "value": random.getrandbits(40) - 2**39} for _ in range(50000)])

    def trickle():
        for seq in range(1, 20000):
            c.write("trickle", seq, [{"source": "acc", "value": 0}])
            sleep(0.01)

    def write(megabytes):
        goal, began = len(waves) + 4 * megabytes, now()
        while len(waves) < goal and now() - began < 90:
            code, receipt = c.request(
                len(waves) % 3,
                "POST",
                "/v1/write",
                f'{{"writer": "w", "seq": {len(waves) + 1}, "updates": {updates}}}',
                30,
            )
            waves.extend([receipt["wave"]] if code == 200 else [])

    def say(when):
        sleep(1)
        first = c.status(0)["history_wave"]
        log(
            f"{when}: the history has {sum(wave > first for wave in waves) / 4} MB, and the nodes hold",
            [c.used(i) // 10**6 for i in c.members],
        )

    threading.Thread(target=trickle, daemon=True).start()
    write(170)
    position = waves[-120]
    assert not SINK or c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": position})[0] == 200
    say("at first")
    for i in (1, 2):
        c.kill(i)
        control or c.wipe(i)
        c.start(i)
        began = now()
        while c.whole(1) is None or any(c.status(j)["missing_history"] for j in c.members):
            if now() - began > 60:
                raise CannotRun(f"n{i} did not become a replica")
        say(f"n{i} is a replica")
    for step in range(1, 5 if SINK else 2):
        write(10)
        say(f"{10 * step} MB later")
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={position + 1}", timeout=10)
    if code == 410:
        c.show(0)
        return (
            f"expected: what came after wave {position} is kept, as it takes 70 MB at most of 200. Got: {code} {answer}"
        )
    if code != 200:
        raise CannotRun(f"{code} {answer}")


main(test)
