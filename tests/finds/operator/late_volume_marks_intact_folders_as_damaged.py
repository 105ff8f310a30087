"""After a power cut, two of three nodes start before their volumes are mounted, and are then restarted on their intact folders. Only --accept-loss goes on.

Usage: late_volume_marks_intact_folders_as_damaged.py PROGRAM [--control]. Uses operator/lib.py. Default settings. The volume is the data folder,
so the anchor beside it stays on the machine, as the manual asks. The cluster may wait, but the manual's remedy (remove the anchors) must work.
In the control the volumes are mounted in time. With --strict the cluster must go on by itself, as that of 7880328 does.
"""

# Also: --strict
from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3).found({"sources": [{"name": "x"}], "reactors": []})
    cluster.write("w", 1, {"source": "x", "value": 7})
    cluster.stop()
    late = [] if control else cluster.nodes[1:]
    for node in cluster.nodes:
        node.reboot()
    for node in late:
        os.rename(node.dir, node.dir + ".volume")
        os.mkdir(node.dir)
    for node in cluster.nodes:
        node.start()
    if not until(lambda: all(node.status() for node in late) or control, 20):
        raise CannotRun("the empty nodes did not start")
    time.sleep(2)
    for node in late:
        shutil.rmtree(node.stop().dir)
        os.rename(node.dir + ".volume", node.dir)
    for node in late:
        node.start()
    if "--strict" in sys.argv and not cluster.wait():
        return "all folders are the latest, and the cluster does not go on:\n" + cluster.nodes[-1].log()
    if not cluster.wait(10):
        for node in late:
            os.remove(node.stop().dir + ".anchor")
        for node in late:
            node.start()
        if not cluster.wait(15):
            vouch = cluster.command("recover", "--vouch")[1]
            return "all folders are the latest, the anchors were removed, and `recover --vouch` says:\n" + vouch
    values = cluster.read("x")
    return None if values == {"x": 7} else f"the acknowledged 7 is lost: {values}"


main(test)
