"""A cluster's intact folders move to new machines, whose nodes have already run once without data. All are called old, and the cluster needs --accept-loss.

Usage: intact_folders_are_called_old_after_an_empty_start.py PROGRAM [--control]. Uses operator/lib.py. Default settings. The anchors are left out of the copy, as the manual says.
No node can tell this from an old copy, so the cluster may wait. But its logs and `recover` must name a remedy that loses nothing.
In the control the new machines' nodes have not run before, and the cluster must go on by itself.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3).found({"sources": [{"name": "x"}], "reactors": []})
    for node in cluster.nodes * 2:
        if not node.stop().start() or not cluster.wait():
            raise CannotRun("a restart failed")
    body = {"writer": "w", "seq": 1, "updates": [{"source": "x", "value": 7}]}
    if not until(lambda: call(cluster.nodes[0].http, "POST", "/v1/write", body)[0] == 200, 20):
        raise CannotRun("nothing was written")
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        os.rename(node.dir, node.dir + ".real")
        node.wipe()
        if not control:
            node.start()
            if not until(node.status, 20):
                raise CannotRun("the empty node did not start")
            time.sleep(1)
            shutil.rmtree(node.stop().dir)
        os.rename(node.dir + ".real", node.dir)
    for node in cluster.nodes:
        node.start()
    if not control:
        advice = lambda: run(program, "recover", "--http", node.http)[1]
        if not until(lambda: "remove their anchors" in advice(), 15):
            return "all are back with all their data, and:\n" + advice()
        for node in cluster.nodes:
            if not until(lambda node=node: "folder_in_doubt" in node.log(100), 15):
                return "the log does not name the cause:\n" + node.log()
        for node in cluster.nodes:
            os.remove(node.stop().dir + ".anchor")
            node.start()
    if not cluster.wait():
        return "the cluster does not go on:\n" + node.log()
    values = cluster.read("x")
    return None if values == {"x": 7} else f"the acknowledged 7 is lost: {values}"


main(test)
