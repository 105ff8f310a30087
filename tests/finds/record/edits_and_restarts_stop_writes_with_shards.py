"""With ingest shards, a run of edits lets no write through on far links if one follower restarts just before each takes effect.

Usage: edits_and_restarts_stop_writes_with_shards.py PROGRAM [--control]. Uses record/lib.py, and needs root. Five nodes, two shards, links of 80 to 100 ms (or DELAY_MS).
The leader and three followers are well throughout. In the control nobody restarts.
"""

import asyncio
import itertools
import os
import sys

from lib import Cluster, Service, now, run


def weighted(weight):
    return {"name": "v", "kind": "linear", "inputs": ["x"], "params": {"weights": [weight]}}


async def main():
    graph = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [weighted(1)]}
    flags = ["--set", f"ingest_shards={os.environ.get('SHARDS', 2)}"]
    cluster = Cluster(sys.argv[1], 5, graph, [*flags, "--link-delay-ms", os.environ.get("DELAY_MS", "80..100")])
    try:
        await cluster.found()
        leader = await cluster.leader()
        follower = next(node for node in cluster.nodes if node is not leader)
        service = Service(cluster, [node for node in cluster.nodes if node is not follower])
        await asyncio.sleep(2)

        def restart():
            follower.kill()
            if os.environ.get("REBOOT"):
                follower.lose_memory()
            follower.start()

        began, edits = now(), 0
        for weight in itertools.takewhile(lambda _: now() < began + 25, itertools.count(2)):
            edits += (await leader.ask("/v1/graph", {"edit": {"reactors": [weighted(weight)]}}, 10))[0] == 200
            if "--control" not in sys.argv:
                asyncio.get_running_loop().call_later(float(os.environ.get("AFTER", 1.15)), restart)
        wait = service.longest_without_write(began, now())
        service.stop()
        await asyncio.sleep(1.5)
        acks = sum(at > began for acks in service.acks.values() for at, _ in acks)
        print(f"{edits} edits and {acks} writes in 25 s. The longest time without a write was {wait:.1f} s")
        return int(wait > 5)
    finally:
        cluster.close()


run(main)
