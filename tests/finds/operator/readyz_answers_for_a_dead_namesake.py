"""A new node with a dead member's name fails `/readyz` though it is a replica, until that member is evicted two minutes later.

Usage: readyz_answers_for_a_dead_namesake.py PROGRAM [--control]. It depends on the order of the two addresses' hashes, so there are up to
eight tries. The control gives the new node a name of its own.
"""

from lib import *

GRAPH = {"sources": [{"name": "meter"}]}


def test(program, control):
    for _ in range(8):
        cluster = Cluster(program, 5).found(GRAPH)
        dead, new = cluster.nodes[4].wipe(), cluster.add()
        new.name = new.name if control else dead.name
        time.sleep(1)
        new.start()
        if not until(
            lambda: any(node["http"] == new.http and node["replica"] for node in new.status().get("nodes", [])), 30
        ):
            raise CannotRun("the new node did not join")
        if not until(new.is_ready, 65):
            return (
                f"its own status has called it a replica for 65 s; expected 200 from /readyz, got {new.get('/readyz')}"
            )
        cluster.stop()


main(test)
