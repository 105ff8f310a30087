"""When most nodes have stood still, their status calls a node a replica that has been silent all the while.

Needs Linux, root, nftables and Python 3.11.
    paused_cluster_counts_a_dead_node.py PROGRAM [--control]

Three nodes with default settings are stopped for 6 s, and only the leader and one other go on. This is done twice.
The control stops only the third.
"""

import asyncio
import sys

from lib import Cluster, now, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}


async def main() -> int:
    cluster = Cluster(sys.argv[1], 3, GRAPH)
    try:
        await cluster.found()
        for _ in range(2):
            if cause := await cluster.whole():
                raise RuntimeError(cause)
            leader = (await cluster.nodes[0].status())["leader"]
            dead = next(node for node in cluster.nodes if node.name != leader)
            others = [node for node in cluster.nodes if node is not dead]
            for node in [dead] if "--control" in sys.argv else cluster.nodes:
                node.pause()
            await asyncio.sleep(6)
            for node in others:
                node.resume()
            began = now()
            while now() < began + 1.5:
                for node in others:
                    status = await node.status() or {}
                    if status.get("ready") and any(it["name"] == dead.name and it["replica"] for it in status["nodes"]):
                        print(f"expected: {dead}, which has been stopped for over 6 s, is no replica")
                        print(f"got: {node} is ready, calls it one, and can lose {status['can_lose']}")
                        return 1
                await asyncio.sleep(0.02)
            dead.resume()
        return 0
    finally:
        cluster.close()


run(main)
