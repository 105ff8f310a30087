"""A node that is drained while its process is down becomes a full member again when its machine comes back.

Usage: drained_dead_node_joins_again.py PROGRAM [--control]. Uses operator/lib.py. The control drains it while it runs, and starts it again too.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    cluster = Cluster(program, 4).found(GRAPH)
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    first, gone = cluster.nodes[0], cluster.nodes[3]
    control or gone.stop()
    code, said = run(program, "drain", "n3", "--http", first.http)
    members = lambda: {node["name"]: node for node in first.status().get("nodes", [])}
    if code or not until(lambda: len(members()) == 3, 20):
        raise CannotRun(f"the drain did not end: {said}")
    time.sleep(2)
    gone.stop().start()
    until(lambda: gone.is_ready() or not gone.runs(), 20)
    if gone.process.poll() != 0 or "n3" in members():
        return f"after {said!r} it has not ended: {members().get('n3')}"
    gone.wipe().start()
    if not until(gone.is_ready, 20):
        return f"with an empty folder it does not join: {gone.log()}"


main(test)
