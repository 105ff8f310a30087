"""A node that hears the others but is not heard says `healthy` and passes /readyz, though it serves nothing.

Needs Linux, root, nftables and Python 3.11.
    unheard_node_says_healthy.py PROGRAM [--control]

Three nodes with default settings. Of the packets that one follower sends to its peers, those with data are dropped,
and bare TCP acknowledgements pass. The control drops all packets in both directions.
"""

import asyncio
import collections
import sys

from lib import Cluster, Service, now, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}


async def main():
    cluster = Cluster(sys.argv[1], 3, GRAPH)
    try:
        await cluster.found()
        service, leader = Service(cluster, signals="y"), await cluster.leader()
        node = next(it for it in cluster.nodes if it is not leader)
        others = [it for it in cluster.nodes if it is not node]
        await asyncio.sleep(1)
        if "--control" in sys.argv:
            cluster.cut((node, it) for it in others)
        else:
            cluster.filter("input", [rule for it in others for rule in cluster.one_way(node, it, only_data=True)])
        await asyncio.sleep(5)
        began, seen = now(), collections.Counter()
        while now() < began + 15:
            status, (probe, _) = await node.status(), await node.ask("/readyz")
            seen[f"{status.get('health')}, can_lose {status.get('can_lose')}, /readyz {probe}"] += 1
            await asyncio.sleep(0.1)
        view = await leader.status()
        writes, frames = (sum(at > began for at, _ in it[node]) for it in (service.acks, service.frames))
        service.stop()
        print(f"from 5 s to 20 s after the fault, {node} acknowledged {writes} writes and gave {frames} frames")
        print(
            f"it said: {dict(seen)}\nthe leader said: {view['health']}, can_lose {view['can_lose']}, {view['problems']}"
        )
        ready = sum(count for said, count in seen.items() if said.endswith("200"))
        if ready and not writes:
            print(
                f"expected: cut_off, can_lose 0 and /readyz 503\ngot: /readyz 200 in {ready} of {seen.total()} probes"
            )
            return 1
        return 0
    finally:
        cluster.close()


run(main)
