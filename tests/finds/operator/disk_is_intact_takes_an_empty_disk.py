"""`recover --disk-is-intact` is taken by a node that knows its folder is empty. Acknowledged writes are lost without `--accept-loss`.

Usage: disk_is_intact_takes_an_empty_disk.py PROGRAM [--control]. n2 is down during a write. After a power cut n0 stays away at first, and
n1 starts without its data volume. The operator vouches for both running nodes, and then n0 returns with the write.
The control uses `--vouch`, in place of which the flag is documented.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    cluster = Cluster(program, 3).found(GRAPH)
    away, emptied, behind = cluster.nodes
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    behind.stop()
    cluster.write("gw", 2, {"source": "meter", "value": 100})
    cluster.stop()
    for node in cluster.nodes:
        node.reboot()
    shutil.rmtree(emptied.dir)
    emptied.start(), behind.start()
    if not until(lambda: (behind.status().get("stall") or {}).get("damaged") == ["n1"], 20):
        raise CannotRun("the status does not list n1 as damaged")
    said = [
        run(program, "recover", "--vouch" if control else "--disk-is-intact", "--http", node.http)
        for node in (behind, emptied)
    ]
    cluster.wait(5)
    away.start()
    if not cluster.wait():
        raise CannotRun("the cluster did not come back")
    if (got := cluster.read("used")["used"]) != 101:
        return f"expected a refusal for n1 and a total of 101, got {got} after {said}"


main(test)
