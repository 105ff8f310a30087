"""A member with an intact folder halts at each start if one of its --join addresses now belongs to another cluster.

Usage: member_halts_if_join_address_is_reused.py PROGRAM [--control]. A fourth node is drained, and its machine is then used for a second
cluster, restored from a backup under a name of its own. Then the three members of the first reboot, with the flags that they always had.
One that ends is started again a second later, as under the systemd unit. The control gives the second cluster another address.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    cluster = Cluster(program, 4).found(GRAPH)
    cluster.write("gw", 1, {"source": "meter", "value": 7})
    spare, backup = cluster.nodes[3], cluster.root + "/grid.wfa"
    if (
        cluster.command("backup", backup)[0]
        or cluster.command("drain", spare.name)[0]
        or not until(lambda: not spare.runs(), 30)
    ):
        raise CannotRun("no backup, or no drain")
    second = Cluster(program, 1, name="grid-2")
    if not control:
        second.nodes[0].peer = spare.peer
    second.found(restore=backup)

    members, halts = cluster.running(), 0
    cluster.stop()
    for node in members:
        node.reboot().start()
    for _ in range(30):
        time.sleep(1)
        if all(node.is_ready() for node in members):
            return None if cluster.read("used") == {"used": 7} else "the write is lost"
        for node in members:
            if not node.runs():
                halts, words = halts + 1, node.log(1)
                node.start()
    return f"expected the cluster to go on once all are back, got {halts} halts in 30 s and no ready node:\n{words if halts else ''}"


main(test)
