"""docs/operations.md, "Memory", says that changes of the graph go on while memory is low.

Three nodes are low on memory, and one plain reactor is added. All cells read their states again at once, and the nodes pass
their limit, where a container would kill them. `--control` makes no edit.
"""

from pathlib import Path

from lib import *

LIMIT = 400


def test(program: str, control: bool) -> tuple[bool, str, str]:
    cluster = Cluster(program, 3, [f"memory_bytes={LIMIT}000000"]).found(Crowd.GRAPH)
    crowd = Crowd(cluster)
    while max(crowd.megabytes()) < LIMIT * 0.88:
        if not crowd.add(15):
            raise CannotRun(crowd.answer)
    saved = cluster.nodes[0].status()["saved_wave"]
    if not until(lambda: cluster.nodes[0].status()["checkpoint_wave"] >= saved, 30, 0.2):
        raise CannotRun("there was no checkpoint")
    processes = [Path(f"/proc/{node.process.pid}") for node in cluster.nodes]
    for process in processes:
        (process / "clear_refs").write_text("5")
    print("before:", crowd.megabytes())
    graph = {**Crowd.GRAPH, "reactors": [*Crowd.GRAPH["reactors"], reactor("again", "total", ["ev"])]}
    if not control and cluster.command("apply", cluster.file("next.json", graph))[0] != 0:
        raise CannotRun("the edit was refused")
    time.sleep(4)
    peaks = [int((it / "status").read_text().split("VmHWM:")[1].split()[0]) * 1024 // 10**6 for it in processes]
    print("at most:", peaks)
    return max(peaks) > LIMIT, f"at most {LIMIT} MB", f"{peaks} MB"


judged(test)
