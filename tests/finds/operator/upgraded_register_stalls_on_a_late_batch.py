"""The first late batch after the upgrade has a `register` go through all its readings, which holds up the outputs.

Usage: upgraded_register_stalls_on_a_late_batch.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

METERS, READINGS, QUARTER = 1000, 3000, 900_000


def cpu_s(node: Node) -> float:
    with open(f"/proc/{node.process.pid}/stat") as stat:
        return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def test(program: str, control: bool) -> str | None:
    graph = {
        "sources": [{"name": "dials", "merge": "sum_by_key"}],
        "reactors": [reactor("used", "register", ["dials"])],
    }
    cluster = Cluster(program if control else release("0.2.0"), 1).found(graph)
    start_ms, numbers = now_ms() - READINGS * QUARTER, itertools.count(1)

    def send(*quarters: int) -> object:
        readings = ((key, 10 * n, start_ms + n * QUARTER) for n in quarters for key in range(METERS))
        cluster.write(
            "w", next(numbers), *({"source": "dials", "key": k, "value": v, "at_ms": t} for k, v, t in readings)
        )
        return cluster.read("used")["used"]

    for first in range(0, READINGS - 20, 20):
        send(*range(first, first + 20))
    upgrade(cluster, program)
    send(READINGS - 1)
    costs = []
    for quarter in range(READINGS - 5, READINGS - 1):
        before = cpu_s(cluster.nodes[0])
        if (used := send(quarter)) != METERS * 10 * (READINGS - 1):
            return f"expected {METERS * 10 * (READINGS - 1)}, got {used}"
        costs.append(round(cpu_s(cluster.nodes[0]) - before, 2))
    if costs[0] > 0.3 + 3 * max(costs[1:]):
        return f"expected late batches to cost about the same; they took {costs} s of processor time"
    return None


main(test)
