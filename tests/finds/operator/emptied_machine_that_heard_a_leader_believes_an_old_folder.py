"""An emptied machine hears its leader, reboots, and is given an old copy of its folder. It helps to elect a leader that lacks an acknowledged write.

Usage: emptied_machine_that_heard_a_leader_believes_an_old_folder.py PROGRAM [--control]. Uses operator/lib.py. It needs `old_images_max = 0`, by which no machine escapes its anchors. This one
keeps the anchor on disk that it wrote while it was empty. Unlike in `emptied_machine_believes_an_old_folder`, that anchor names the cluster.
In the control the empty node hears no leader, so its anchor names none.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3, ["old_images_max=0"]).found({"sources": [{"name": "x"}], "reactors": []})
    witness = cluster.leader()
    behind, emptied = [node for node in cluster.nodes if node is not witness]
    for _ in range(2):
        if not emptied.stop().start() or not cluster.wait():
            raise CannotRun("a restart failed")
    emptied.stop()
    shutil.copytree(emptied.dir, copy := cluster.root + "/copy")
    emptied.start()
    if not cluster.wait() or cluster.leader() is not witness:
        raise CannotRun("the last restart failed")
    time.sleep(4)  # The copy is not from the last three seconds.
    behind.process.send_signal(signal.SIGSTOP)
    body = {"writer": "w", "seq": 1, "updates": [{"source": "x", "value": 7}]}
    if not until(lambda: call(witness.http, "POST", "/v1/write", body)[0] == 200, 20):
        raise CannotRun("nothing was written")
    if control:
        witness.stop()
    emptied.wipe().start()
    if not control and not until(lambda: emptied.status().get("leader"), 5):
        raise CannotRun("the empty node heard no leader")
    time.sleep(5)
    if not os.path.getsize(emptied.dir + ".anchor"):
        raise CannotRun("the empty node wrote no anchor")
    emptied.reboot()
    witness.stop()
    behind.stop()
    shutil.rmtree(emptied.dir)
    shutil.copytree(copy, emptied.dir)
    behind.start()
    emptied.start()
    until(behind.is_ready, 8)
    witness.start()
    if not cluster.wait():
        return "the cluster does not go on:\n" + behind.log()
    answer = behind.get("/v1/read?signals=x")[1]
    return None if answer["values"] == {"x": 7} else f"the acknowledged 7 is lost: {answer}"


main(test)
