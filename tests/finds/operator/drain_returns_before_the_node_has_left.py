"""`drain` says "is drained" while the node is still a full member. The steps to shrink in docs/kubernetes.md then end the cluster.

Usage: drain_returns_before_the_node_has_left.py PROGRAM [--control]. Three nodes shrink to two and then to one, with no fault: drain the
last, stop it a fifth of a second after the command has returned, and delete its volumes. The control waits for the process to end.
"""

from lib import *


def test(program, control):
    cluster = Cluster(program, 3).found(load_graph())
    # About two million keys of state. The more there is, the longer a drain takes.
    load = Load(cluster, size=5000, pause=0, keys=10**7)
    until(lambda: len(load.batches) > 400, 40)
    load.size, load.pause = 40, 0.01
    for node in cluster.nodes[:0:-1]:
        code, text = cluster.command("drain", node.name)
        if code:
            raise CannotRun(text)
        returned = time.time()
        time.sleep(0.2)
        if control and until(lambda: not node.runs(), 30):
            print(f"{node.name} left {time.time() - returned:.1f} s after the command had returned")
        node.stop(signal.SIGTERM).wipe()
        time.sleep(5)
    load.stop(10)
    if faults := load.check()[0]:
        _, text = cluster.command("recover", "--vouch", "--accept-loss")
        return (
            f"expected n0 to go on alone with {len(load.batches)} acknowledged batches, got: {faults}\n"
            f"recover --vouch --accept-loss: {text}\nbackup: {cluster.command('backup', cluster.root + '/late.wfa')[1]}"
        )


main(test)
