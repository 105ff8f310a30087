"""A node that takes a dead member's name at a new address is a healthy replica, but its /readyz answers for the dead one.

Needs Linux, root, nftables and Python 3.11.
    namesake_fails_readyz.py PROGRAM [--control]

Five nodes with default settings. Two are lost for good, and two new ones join from other addresses with the same names.
The control gives them new names.
"""

import asyncio
import sys

from lib import Cluster, now, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}


async def main():
    cluster = Cluster(sys.argv[1], 5, GRAPH)
    try:
        await cluster.found()
        dead, new = cluster.nodes[3:], []
        for node in dead:
            node.kill()
            cluster.nodes.remove(node)
        await asyncio.sleep(2)
        for old in dead:
            new.append(cluster.add())
            new[-1].name = new[-1].name if "--control" in sys.argv else old.name
            new[-1].start()
        began = now()
        if cause := await cluster.whole():
            raise RuntimeError(cause)
        while True:
            failing = [(it, answer) for it in new if (answer := await it.ask("/readyz"))[0] != 200]
            if not failing or now() > began + 65:
                break
            await asyncio.sleep(0.5)
        for node, answer in failing:
            status = await node.status()
            own = [
                (it["http"], f"up {it['up']}", f"replica {it['replica']}")
                for it in status["nodes"]
                if it["name"] == node.name
            ]
            print(
                f"expected: /readyz 200 from {node} at {node.host}, whose status has ready {status['ready']} and {own}"
            )
            print(f"got, {now() - began:.0f} s after its start: {answer}")
        return 1 if failing else 0
    finally:
        cluster.close()


run(main)
