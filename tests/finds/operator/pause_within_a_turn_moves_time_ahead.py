"""A follower that is paused just before it reads from its leader moves wave time ahead by the pause, at the next election.

Usage: pause_within_a_turn_moves_time_ahead.py PROGRAM [--control]. Uses operator/lib.py and a C compiler.
A preloaded library stops the node in that moment. In the control, the node is stopped from outside.
"""

from lib import *

STOPS = r"""
#include <signal.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>
ssize_t recv(int socket, void *into, size_t size, int flags) {
    if (!unlink(getenv("WF_STOP"))) raise(SIGSTOP);
    return recvfrom(socket, into, size, flags, 0, 0);
}
"""


def test(program, control):
    cluster = Cluster(program, 3).found({"sources": [{"name": "x"}], "reactors": []})
    library, flag = cluster.root + "/stops.so", cluster.root + "/stop"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=STOPS, text=True, check=True)
    leader = cluster.leader()
    follower = next(node for node in cluster.nodes if node is not leader)
    follower.stop().start(env={"LD_PRELOAD": library, "WF_STOP": flag})
    if not cluster.wait():
        raise CannotRun("the follower did not come back")
    time.sleep(1)
    if control:
        follower.process.send_signal(signal.SIGSTOP)
    else:
        open(flag, "w").close()
    if not until(lambda: "(stopped)" in open(f"/proc/{follower.process.pid}/status").read(), 5):
        raise CannotRun("the follower did not stop")
    time.sleep(3)
    follower.process.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    leader.stop()
    ahead_ms = cluster.write("gw", 1, {"source": "x", "value": 1})["time_ms"] - now_ms()
    if ahead_ms > 1000:
        return f"expected a wave within 1 s of the clocks, got one {ahead_ms} ms ahead"


main(test)
