"""A restore never ends if most of the joining nodes restart while the founder saves the state.

Usage: restore_hangs_if_joiners_restart.py PROGRAM [--control]. Both joiners of three nodes are killed, and are back half a second later.
The control does that once the cluster is ready.
"""

from lib import *


def test(program, control):
    old = Cluster(program, 3).found(load_graph())
    load = Load(old, size=4000, pause=0, keys=10**7)
    time.sleep(5)
    load.stop()
    code, text = old.command("backup", backup := old.root + "/grid.wfa")
    if code:
        raise CannotRun(text)
    old.stop()

    new = Cluster(program, 3, name="grid-2").found(restore=backup, wait=control)
    founder, *joiners = new.nodes
    if not control and not until(
        lambda: "restored state" in (founder.status().get("waiting_for") or "") or founder.is_ready(), 30, 0.001
    ):
        raise CannotRun("the restore did not begin")
    for node in joiners:
        node.process.kill()
    time.sleep(0.5)
    for node in joiners:
        node.stop().start()
    if not new.wait(65):
        return f"expected a ready cluster within 60 s, got: {[node.status().get('problems') for node in new.nodes]}"
    return "\n".join(Model(load.batches).differences(new, keyed=False))


main(test)
