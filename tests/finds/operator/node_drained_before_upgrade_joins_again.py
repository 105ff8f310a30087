"""A dead node that 0.2.0 drained, as the upgrade's step 3 says, joins the upgraded cluster again when it is started.

Usage: node_drained_before_upgrade_joins_again.py PROGRAM [--control]. Uses operator/lib.py and WAVEFRONT_0_2_0. In the control it is drained after the upgrade.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(release("0.2.0"), 5).found({"sources": [{"name": "x"}], "reactors": []})
    dead = next(node for node in cluster.nodes if node is not cluster.leader()).stop()
    cluster.nodes.remove(dead)
    if control:
        upgrade(cluster, program)
    if (answer := cluster.command("drain", dead.name))[0]:
        raise CannotRun(answer[1])
    time.sleep(3)
    if not control:
        upgrade(cluster, program)
    dead.program = program
    dead.start()
    if not until(lambda: not dead.runs(), 6):
        return "the drained node goes on:\n" + cluster.command("status")[1]
    if not control and "remove the folder and its anchor" not in dead.log():
        return f"it has ended without saying why:\n{dead.log()}"
    dead.start()
    if not until(lambda: not dead.runs(), 6):
        return "at its second start it goes on"
    return None if until(dead.wipe().start().is_ready, 20) else f"with an empty folder it does not join: {dead.log()}"


main(test)
