#!/usr/bin/env python3
"""A restart during a drain deletes history that a named sink needs, though the new shares fit the disks.

Usage: SCRIPT PROGRAM [--control]. Settings: only `history_disk_bytes`.
Five nodes hold a named sink's history in a fifth of their budget. Two are drained in turn, which takes it to about three quarters.
The three that stay are restarted on their folders during the second drain. The control leaves out the restart.
It is a race, so the script makes up to three attempts.
"""

from lib import *

BUDGET = 32 << 20


def attempt(control: bool) -> "str | None":
    c = Cluster(5, [f"history_disk_bytes={BUDGET}"])
    used = lambda: [c.used(i) * 100 // BUDGET for i in c.members]
    first = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", first)
    seq = 1
    while max(used()) < 20:
        seq += 1
        row = lambda: {
            "source": f"k/{random.randrange(4)}",
            "key": random.randrange(20000),
            "value": random.getrandbits(36),
        }
        c.write("w", seq, [row() for _ in range(3000)])
        sleep(0.02)

    def drain(node: int) -> None:
        end = now() + 40
        while c.request(0, "POST", "/v1/drain", {"node": f"n{node}"}, 10)[0] not in (200, 400) and now() < end:
            sleep(0.2)

    sleep(1)
    for node in (4, 3):
        thread = threading.Thread(target=drain, args=(node,))
        thread.start()
        if node == 3 and not control:
            while thread.is_alive() and max(used()) < 60:
                sleep(0.005)
            c.kill(0, 1, 2)
            [c.start(i) for i in (0, 1, 2)]
        thread.join()
        c.members.remove(node)
    if c.whole(30) is None:
        raise CannotRun("the drains did not end")
    sleep(2)
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={first}", timeout=10)
    log("percent of the budget:", used(), "problems:", c.status(0)["problems"])
    c.close()
    return f"expected the sink's wave {first} to be kept, got {answer}" if code == 410 else None


main(lambda control: attempt(control) or attempt(control) or attempt(control))
