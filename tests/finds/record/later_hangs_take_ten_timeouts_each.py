"""operations.md: a reactor gets ten times `reactor_timeout_ms` only if the cluster cannot be sure that a wave is unseen.

PROGRAM is checks/program. Three keys hang in three waves, and two of their runners are paused for 2.5 s. The first hang
rightly gets ten time-outs. So do the later ones, though all runners are back. --control leaves the pause out."""

import re

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 100, "retain_days": 30, "parts": 1}},
    "sources": [{"name": "use", "per": "meter"}],
    "reactors": [reactor("stuck", "stuck", ["use"], per="meter")],
}


def ticks(node: Node) -> int:
    with open(f"/proc/{node.process.pid}/stat") as stat:
        return int(stat.read().split()[13])


@script(5, GRAPH, ["--set", "reactor_timeout_ms=500"])
async def test(cluster: Cluster, is_control: bool) -> tuple:
    await asyncio.sleep(2)
    leader = await cluster.leader()
    before = {node: ticks(node) for node in cluster.nodes if node is not leader}
    waves = [await cluster.write({"source": "use", "key": key, "value": 1}) for key in range(3)]
    await asyncio.sleep(0.2)
    spinning = sorted(before, key=lambda node: before[node] - ticks(node))[: 0 if is_control else 2]
    [node.pause() for node in spinning]
    await asyncio.sleep(2.5)
    [node.resume() for node in spinning]
    async with asyncio.timeout(200):
        while len((await leader.status()).get("quarantined", [])) < len(waves):
            await asyncio.sleep(0.2)
    logs = "".join(node.log() for node in cluster.nodes)
    long = {int(wave) for wave in re.findall(r"in wave (\d+): the reactor ran for more than 5000 ms", logs)}
    return bool(long - {waves[0]}), f"ten time-outs in wave {waves[0]} at most", sorted(long)
