"""`recover --vouch --except NAME` takes a name that no node has, and so vouches for the node that was meant. An acknowledged write is lost.

Usage: recover_except_ignores_unknown_name.py PROGRAM [--control]. Uses operator/lib.py. n2 is down during a write. After a power cut n0 stays
away at first, and n1 is on an old image. The operator knows that, and excepts it as "N1". The control spells it "n1".
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    cluster = Cluster(program, 3).found(GRAPH)
    away, old, behind = cluster.nodes
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    time.sleep(1)
    old.stop()
    shutil.copytree(old.dir, old.dir + ".image"), shutil.copy(old.dir + ".anchor", old.dir + ".image.anchor")
    old.start(), cluster.wait(), behind.stop()
    cluster.write("gw", 2, {"source": "meter", "value": 100})
    cluster.stop()
    for node in cluster.nodes:
        node.reboot()
    old.wipe()
    os.rename(old.dir + ".image", old.dir), os.rename(old.dir + ".image.anchor", old.dir + ".anchor")
    old.start(), behind.start()
    if not until(lambda: len((behind.status().get("stall") or {}).get("unverified", [])) == 2, 20):
        raise CannotRun("the status does not list both as unverified")
    said = run(program, "recover", "--vouch", "--except", "n1" if control else "N1", "--http", behind.http)
    away.start()
    if not cluster.wait():
        raise CannotRun("the cluster did not come back")
    if (got := cluster.read("used")["used"]) != 101:
        return f"expected a refusal of the name and a total of 101, got {got} after {said}"


main(test)
