"""One node of a running 0.4.0 cluster is restarted with this release, again and again. It must end as too new and leave the others
alone, and 0.4.0 must still open its folder. A full stop then upgrades all. --control makes only the full stop.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    old = release("0.4.0")
    cluster = Cluster(old, 3).found({"sources": [{"name": "a", "merge": "sum"}]})
    cluster.write("w", 1, {"source": "a", "value": 5})
    node = cluster.nodes[2]
    for _ in range(0 if control else 3):
        node.stop().program = program
        node.start()
        if not until(lambda: not node.runs(), 20) or "too new" not in node.log():
            return f"the node did not end as too new: {node.log(3)}"
        if len(cluster.running()) < 2:
            return "it ended a node of the old release"
    node.stop().program = old
    node.start()
    cluster.write("w", 2, {"source": "a", "value": 2})
    if not cluster.wait() or not node.runs():
        return f"the old release did not take the folder back: {node.log(3)}"
    upgrade(cluster, program)
    cluster.write("w", 3, {"source": "a", "value": 1})
    got = (cluster.read()["a"], node.status()["cluster_version"])
    return None if got == (8, VERSION) else f"the value and the version are {got}"


main(test)
