"""Waves are withheld for good if all runners of a reactor are lost while it hangs. The status must name them, and other signals must keep them.

Usage: hang_and_restart_withhold_waves.py PROGRAM [--control]. Needs the program of checks/program, for its kind `stuck`.
All nodes are restarted during the hang. The control leaves that out.
"""

from lib import *

GRAPH = {"sources": [{"name": "meter"}], "reactors": [{"name": "alarm", "kind": "stuck", "inputs": ["meter"]}]}


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3).found(GRAPH)
    cluster.read("alarm")
    wave = cluster.write("gw", 1, {"source": "meter", "value": 1})["wave"]
    if not control:
        cluster.stop()
        for node in cluster.nodes:
            node.start()
    if not until(lambda: cluster.nodes[0].status().get("quarantined"), 90):
        raise CannotRun("no quarantine")
    code, answer = cluster.ask("GET", f"/v1/read?signals=alarm&wave={wave}")
    (stopped,) = cluster.nodes[0].status()["quarantined"]
    is_withheld = not control and stopped["from_wave"] <= wave <= (stopped.get("withheld_through_wave") or 0)
    if not (
        answer.get("error") == "history_gone" if is_withheld else code == 200 and answer["values"]["alarm"]["error"]
    ):
        return f"wave {wave} gave {code} {answer}, and the status has {stopped}"
    return differences({"meter": 1}, source=cluster.read("meter", f"&wave={wave}"))


main(test)
