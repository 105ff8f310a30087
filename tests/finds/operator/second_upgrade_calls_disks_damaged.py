"""After going back to the earlier release by a restore, a second upgrade calls every disk damaged and needs `--accept-loss`.

Usage: second_upgrade_calls_disks_damaged.py PROGRAM [--control]. Uses operator/lib.py. Needs the program of 0.1.0 in WAVEFRONT_0_1_0.
The control also removes the anchors on the way back.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    old = release("0.1.0")
    cluster = Cluster(old, 3).found(GRAPH)
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    upgrade(cluster, program)
    time.sleep(4)
    cluster.stop()
    cluster.program = old
    for node in cluster.nodes:
        node.wipe() if control else shutil.rmtree(node.dir)
        node.program = old
    cluster.found(restore=cluster.root + "/old.wfa")
    cluster.write("gw", 2, {"source": "meter", "value": 100})
    cluster.stop()
    for node in cluster.nodes:
        node.program = program
        node.start()
    if not cluster.wait(20):
        return f"not ready: {run(program, 'recover', '--http', cluster.nodes[0].http)}"
    if (got := cluster.read("used")["used"]) != 101:
        return f"expected 101, got {got}"


main(test)
