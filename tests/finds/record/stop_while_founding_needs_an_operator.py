"""If most nodes are stopped just before their cluster is founded, it never starts, though all come back.

Needs Linux, root, nftables and Python 3.11.
    stop_while_founding_needs_an_operator.py PROGRAM [--control]

A founder waits for five nodes. Three others start, and are stopped with SIGTERM. The fifth starts, and 3 s later
the three start again. The control starts them again before the fifth.
"""

import asyncio
import sys

from lib import Cluster, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}


async def main():
    cluster = Cluster(sys.argv[1], 5, GRAPH)
    try:
        founder, *early, last = cluster.nodes
        founder.start("--found", "--nodes", "5", "--graph", cluster.graph)
        for node in early:
            node.start()
        await asyncio.sleep(3)
        for node in early:
            node.process.terminate()
            node.process.wait()
        for group in (early, [last]) if "--control" in sys.argv else ([last], early):
            for node in group:
                node.start()
            await asyncio.sleep(3)
        if await cluster.whole(60):
            status = await founder.status()
            print("expected: a cluster of five ready nodes, since all run and no folder was touched")
            print(f"got, 60 s later: waiting for {status.get('waiting_for')!r}, stall {status.get('stall')}")
            return 1
        return 0
    finally:
        cluster.close()


run(main)
