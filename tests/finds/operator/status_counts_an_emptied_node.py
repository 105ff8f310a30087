"""Just after a node starts on an empty disk, the others' status calls it a replica and counts it in `can_lose`.

Usage: status_counts_an_emptied_node.py PROGRAM [--control]. One of three nodes gets a new disk. The operator polls the leader's status
until it says `healthy`, `replica` and `can_lose: 1`, and then takes one more node away. The control waits for `/readyz` first.
The false answer lasts for up to 50 ms, so there are up to six tries.
"""

from lib import *


def test(program, control):
    for _ in range(6):
        cluster = Cluster(program, 3).found(load_graph())
        load = Load(cluster, size=3000, keys=10**7)
        time.sleep(2)
        leader = cluster.leader()
        emptied = next(node for node in cluster.nodes if node is not leader).wipe()
        time.sleep(1 + random.random() / 10)
        emptied.start()
        if control and not until(emptied.is_ready, 60):
            raise CannotRun("the node did not come back")

        def is_safe():
            status = leader.status()
            return (
                status["health"] == "healthy"
                and status["can_lose"] == 1
                and all(node["replica"] for node in status["nodes"])
            )

        if not until(is_safe, 60, 0.005):
            raise CannotRun("the node did not come back")
        leader.wipe()
        load.stop(8)
        if faults := load.check()[0]:
            return f"the status said healthy and can_lose 1; expected the cluster to go on without one node, got {faults}\n{cluster.command('recover')[1]}"
        cluster.stop()


main(test)
