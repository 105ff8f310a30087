"""Four of eleven nodes are down, and disks have about four times their share. Two others reboot, 15 s apart.
Renewal is put off, so the first is not readmitted, and the second stops the cluster though seven run.

Needs root or user namespaces. With --control three are down.
"""

from lib import *

own_mounts()


def test(control):
    c = cluster_with_state(11, 14 << 20, 30)
    leader = c.leader()
    others = [i for i in c.members if i != leader]
    down = others[: 3 if control else 4]
    c.kill(*down)
    c.members = [i for i in c.members if i not in down]
    sleep(3)
    for i in others[4:6]:
        c.kill(i)
        c.reboot(i)
        c.start(i)
        log(f"n{i} was ready after", c.ready([i], 12))
        sleep(3)
        if not c.write(f"w{i}", 1, [{"source": "k/0", "key": 0, "value": 1}], 15):
            c.show(leader, i)
            return f"expected: a write every 5 s. Got: none for 15 s after n{i} was back"


main(test)
