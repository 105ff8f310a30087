"""A node that reaches only the leader must give its sinks frames, or else fail /readyz.

Needs Linux, root, nftables and Python 3.11.
    node_without_links_to_cells_says_healthy.py PROGRAM [--control]

Nine nodes with default settings. One that runs no cell is cut from all but the leader. The control leaves the cut out.
"""

import asyncio
import sys

from lib import Cluster, Service, now, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}


async def main():
    cluster = Cluster(sys.argv[1], 9, GRAPH)
    try:
        await cluster.found()
        leader = await cluster.leader()
        cells = {it["name"]: it["cells"] for it in (await leader.status())["nodes"]}
        node = next(it for it in cluster.nodes if it is not leader and not cells[it.name])
        service = Service(cluster, nodes=[leader, node], signals="y")
        await asyncio.sleep(1)
        if "--control" not in sys.argv:
            cluster.cut((node, it) for it in cluster.nodes if it not in (node, leader))
        await asyncio.sleep(5)
        began, probes = now(), []
        while now() < began + 10:
            probes.append((await node.ask("/readyz"))[0])
            await asyncio.sleep(0.1)
        frames = sum(at > began for at, _ in service.frames[node])
        service.stop()
        print(f"cells: {cells}, led by {leader}")
        print(f"from 5 s to 15 s after the cut, {node} gave {frames} frames, and passed {probes.count(200)} probes")
        return int(200 in probes and not frames)
    finally:
        cluster.close()


run(main)
