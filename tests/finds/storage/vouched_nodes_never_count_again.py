"""After a power cut three of five nodes return, and the operator vouches for them. Disks have over five times their share.
Renewal is put off, so none of the three is readmitted: /readyz fails on all, and a restart of one process with its intact folder
stops the cluster until the operator vouches again.

Needs root or user namespaces. With --control the disks are twice as large.
"""

from lib import *

own_mounts()


def test(control):
    c = cluster_with_state(5, (48 if control else 22) << 20, 25)
    c.kill(*c.members)
    c.reboot(*c.members)
    c.members = [0, 1, 2]
    for i in c.members:
        c.start(i)
    sleep(4)
    subprocess.run([c.program, "recover", "--vouch", "--http", f"127.0.0.1:{c.ports[0][1]}"], check=True, timeout=60)
    update = [{"source": "k/0", "key": 0, "value": 1}]
    if not c.write("a", 1, update, 20):
        raise CannotRun("no write after the vouch")
    wrong = [] if c.ready(c.members, 20) is not None else ["/readyz fails 20 s after the vouch"]
    leader = c.leader()
    c.kill(leader)
    c.start(leader)
    if not c.write("b", 1, update, 15):
        c.show(leader)
        wrong.append("no write for 15 s after the restart of one process")
    return "; ".join(wrong)


main(test)
