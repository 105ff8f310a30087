"""If `--join` spells the members' addresses otherwise than they advertise, a quick restart of one follower leaves a node cut off.

Usage: join_by_another_name_cuts_nodes_off.py PROGRAM [--control]. Uses operator/lib.py. The nodes listen on 127.0.0.1, and `--join`
says `localhost`. After 15 s a follower is killed and started again. In the control `--join` says 127.0.0.1.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    cluster = Cluster(program, 0)
    cluster.host = "127.0.0.1"
    nodes = [cluster.add() for _ in range(3)]

    def start(node, *flags):
        others = [other for other in nodes if other is not node]
        for other in others if not control else []:
            other.peer = other.peer.replace("127.0.0.1", "localhost")
        node.start(*flags)
        for other in others:
            other.peer = other.peer.replace("localhost", "127.0.0.1")

    start(nodes[1]), start(nodes[2])
    start(nodes[0], "--found", "--nodes", "3", "--graph", cluster.file("graph.json", GRAPH))
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    time.sleep(15)
    leader = cluster.leader()
    follower = next(node for node in nodes if node is not leader)
    start(follower.stop())
    time.sleep(3)
    if not cluster.wait(10):
        return f"13 s after the restart: {[(node.is_ready(), node.status().get('waiting_for')) for node in nodes]}"


main(test)
