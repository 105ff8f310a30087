"""Three of five nodes say hello, and lose power just before they learn the roster. All come back, and the cluster asks for an operator.

Usage: SCRIPT PROGRAM [--control]. In the control they lose power once the cluster is founded.
With --invited one of the three has answered the founder, who has then begun the cluster, and all five lose power.
"""

# Also: --invited
from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 5)
    founder, *early, last = cluster.nodes
    founder.start("--found", "--nodes", "5", "--graph", cluster.file("graph.json", {"sources": [{"name": "x"}]}))
    for node in early:
        node.start()
    time.sleep(2)
    for node in [] if control else early:
        node.process.send_signal(signal.SIGSTOP)
    last.start()
    if control and not cluster.wait():
        raise CannotRun("the cluster was not founded")
    time.sleep(2)
    if "--invited" in sys.argv and not control:
        last.process.send_signal(signal.SIGSTOP)
        early[0].process.send_signal(signal.SIGCONT)
        if not until(lambda: "founded" in founder.log(100), 20):
            raise CannotRun("the founder did not begin:\n" + founder.log())
        time.sleep(2)
        early = cluster.nodes
    for node in early:
        node.reboot()
    for node in early:
        node.start()
    needs_loss = lambda: (founder.status().get("stall") or {}).get("remedy") == "accept_loss"
    if not until(lambda: founder.is_ready() or needs_loss(), 40):
        raise CannotRun(f"neither ready nor stalled: {founder.status()}")
    return None if founder.is_ready() else f"expected a cluster, got {founder.status()['stall']}"


main(test)
