"""A machine is emptied, starts, and is then given an old copy of its folder. It helps to elect a leader that lacks an acknowledged write.

Usage: emptied_machine_believes_an_old_folder.py PROGRAM [--control]. Uses operator/lib.py. It needs `old_images_max = 0`, by which no
machine escapes its anchors. This one has an anchor, which it wrote while it was empty. In the control its folder stays empty.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3, ["old_images_max=0"]).found({"sources": [{"name": "x"}], "reactors": []})
    witness, behind, emptied = cluster.nodes
    emptied.stop().start()
    if not cluster.wait():
        raise CannotRun("the restart failed")
    emptied.stop()
    shutil.copytree(emptied.dir, copy := cluster.root + "/copy")
    emptied.start()
    if not cluster.wait():
        raise CannotRun("the second restart failed")
    behind.stop()
    body = {"writer": "w", "seq": 1, "updates": [{"source": "x", "value": 7}]}
    if not until(lambda: call(witness.http, "POST", "/v1/write", body)[0] == 200, 20):
        raise CannotRun("nothing was written")
    witness.stop()
    emptied.wipe().start()
    if not until(lambda: os.path.exists(anchor := emptied.dir + ".anchor") and os.path.getsize(anchor), 20):
        raise CannotRun("the empty node wrote no anchor")
    emptied.stop()
    if not control:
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
