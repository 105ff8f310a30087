"""After a power cut, all nodes start before their volumes are mounted, the first still with `--found`. Their intact folders are then marked as damaged for good.

Usage: late_volume_with_found_marks_intact_folders.py PROGRAM [--control]. Uses operator/lib.py. Default settings. The volume holds the folder and the anchor beside it, as
/var/lib/wavefront does with the systemd unit. The empty nodes found a second cluster, to which nothing is written. Its anchors in memory then convict the
intact folders, so the manual's remedy (remove the anchors) does not work. In the control the first node starts without `--found`.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, int(os.environ.get("NODES", 3))).found({"sources": [{"name": "x"}], "reactors": []})
    cluster.write("w", 1, {"source": "x", "value": 7})
    cluster.stop()
    founding = ["--found", "--nodes", str(len(cluster.nodes)), "--graph", cluster.root + "/graph.json"]

    def start():
        for node in cluster.nodes:
            node.start(*(founding if node is cluster.nodes[0] and not control else []))

    volumes = [node.reboot().dir + suffix for node in cluster.nodes for suffix in ["", ".anchor"]]
    for path in volumes:
        os.rename(path, path + ".volume")
    start()
    if cluster.wait(4):
        print("before the volumes are mounted, the nodes are ready and give", cluster.read("x"))
    cluster.stop()
    for path in volumes:
        shutil.rmtree(path, ignore_errors=True)
        os.replace(path + ".volume", path)
    start()
    if not cluster.wait(5):
        cluster.stop()
        for node in cluster.nodes:
            os.remove(node.dir + ".anchor")
        start()
        if not cluster.wait(8):
            vouch = cluster.command("recover", "--vouch")[1]
            return "all folders are the latest, the anchors were removed, and `recover --vouch` says:\n" + vouch
    values = cluster.read("x")
    return None if values == {"x": 7} else f"the acknowledged 7 is lost: {values}"


main(test)
