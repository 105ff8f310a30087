"""After a power cut, all nodes start before their volumes are mounted, the first still with `--found`. Their intact folders are then marked as damaged for good.

Usage: late_volume_with_found_marks_intact_folders.py PROGRAM [--control]. Uses operator/lib.py. Default settings. The volume holds the folder and the anchor beside it, as
/var/lib/wavefront does with the systemd unit. The empty nodes found a second cluster. Only the operator knows which is to go on, so on their own folders
the nodes must halt, name both, and change nothing. Removing the anchors must then do. In the control the first node starts without `--found`, and no operator is needed.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, int(os.environ.get("NODES", 3))).found({"sources": [{"name": "x"}], "reactors": []})
    cluster.write("w", 1, {"source": "x", "value": 7})
    ids = [cluster.nodes[0].get("/readyz")[1]["cluster_id"]]
    cluster.stop()
    founding = ["--found", "--nodes", str(len(cluster.nodes)), "--graph", cluster.root + "/graph.json"]

    def start():
        for node in cluster.nodes:
            node.start(*(founding if node is cluster.nodes[0] and not control else []))

    volumes = [node.reboot().dir + suffix for node in cluster.nodes for suffix in ["", ".anchor"]]
    for path in volumes:
        os.rename(path, path + ".volume")
    start()
    if control:
        time.sleep(4)
    elif cluster.wait():
        ids.append(cluster.nodes[0].get("/readyz")[1]["cluster_id"])
    else:
        raise CannotRun("no second cluster was founded")
    cluster.stop()
    for path in volumes:
        shutil.rmtree(path, ignore_errors=True)
        os.replace(path + ".volume", path)
    start()
    if not control:
        if not until(lambda: not cluster.running(), 20):
            return "the nodes run on:\n" + cluster.nodes[0].log()
        if any(name not in node.log(3) for node in cluster.nodes for name in ids):
            return f"a node does not name both of {ids}:\n" + cluster.nodes[0].log()
        for node in cluster.nodes:
            os.remove(node.dir + ".anchor")
        start()
    if not cluster.wait():
        return "all folders are the latest, and `recover` says:\n" + cluster.command("recover")[1]
    values = cluster.read("x")
    return None if values == {"x": 7} else f"the acknowledged 7 is lost: {values}"


main(test)
