"""A founder that is stopped while it writes its first record never founds the cluster, though nothing was saved.

Usage: stopped_founder_never_founds.py PROGRAM [--control]. Uses operator/lib.py. A kill between making the first segment and writing to it
leaves that file empty. The moment is hard to hit, so the founder is killed while it waits, and the script makes the file. The control makes none.
"""

from lib import *

GRAPH = {"sources": [{"name": "x"}], "reactors": [{"name": "y", "kind": "total", "inputs": ["x"]}]}


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3)
    founder = cluster.nodes[0]
    founder.start("--found", "--nodes", "3", "--graph", cluster.file("graph.json", GRAPH))
    if not until(founder.status, 20):
        raise CannotRun("the founder did not start")
    founder.stop()
    if not control:
        open(f"{founder.dir}/{0:012}.segment", "x").close()
    if not cluster.found(GRAPH, wait=False).wait(20):
        return f"all wait for {[node.status().get('waiting_for') for node in cluster.nodes]}\n{founder.log(2)}"


main(test)
