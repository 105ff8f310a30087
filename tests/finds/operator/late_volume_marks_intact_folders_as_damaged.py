"""After a power cut, two of three nodes start before their volumes are mounted, and are then restarted on their intact folders. Only --accept-loss goes on.

Usage: late_volume_marks_intact_folders_as_damaged.py PROGRAM [--control]. Uses operator/lib.py. Default settings. The volume is the data folder,
so the anchor beside it stays on the machine, as the manual asks. The cluster must go on by itself.
In the control the volumes are mounted in time. With --with-anchors each volume holds the anchor too, as with the systemd unit.
With --old-copies the volumes are from before an acknowledged write, and the cluster must not go on without it.
"""

# Also: --with-anchors
# Also: --old-copies
from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3).found({"sources": [{"name": "x"}], "reactors": []})
    first, *others = cluster.nodes
    late, are_old = [] if control else others, "--old-copies" in sys.argv and not control
    if are_old:
        cluster.stop()
        for node in late:
            shutil.copytree(node.dir, node.dir + ".old")
            node.start()
    cluster.write("w", 1, {"source": "x", "value": 7})
    time.sleep(4 * are_old)  # The copies are not from the last three seconds.
    cluster.stop()
    for node in cluster.nodes:
        node.reboot()
    volumes = [node.dir + suffix for node in late for suffix in ["", ".anchor"][: 1 + ("--with-anchors" in sys.argv)]]
    for path in volumes:
        os.rename(path, path + ".volume")
    for node in cluster.nodes:
        node.start()
    if not until(lambda: all(node.status() for node in late) or control, 20):
        raise CannotRun("the empty nodes did not start")
    time.sleep(2)
    for node in late:
        shutil.rmtree(node.stop().dir)
    for path in volumes:
        os.replace(path + (".old" if are_old else ".volume"), path)
    for node in late:
        node.start()
    if are_old:
        needs_loss = lambda: (first.status().get("stall") or {}).get("remedy") == "accept_loss"
        if not until(needs_loss, 20) or cluster.wait(3):
            return f"two of three folders are old, and the status is {first.status()}"
        return None
    if not cluster.wait():
        return "all folders are the latest, and the cluster does not go on:\n" + cluster.nodes[-1].log()
    values = cluster.read("x")
    return None if values == {"x": 7} else f"the acknowledged 7 is lost: {values}"


main(test)
