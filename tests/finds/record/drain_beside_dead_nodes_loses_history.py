"""A drain ends while two of those that stay are down, and then a minority's disks take a named sink's history along.

Needs Linux, root, nftables and Python 3.11.
    drain_beside_dead_nodes_loses_history.py PROGRAM [--control]

Eight nodes with default settings. Two are killed, three large batches are saved, and three others are drained.
Two of the five members then lose their disks, and all five start. The control starts the two dead ones before the drain.
"""

import asyncio
import contextlib
import sys

from lib import Cluster, frames, now, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}


async def must(answer):
    code, body = await answer
    if code != 200:
        raise RuntimeError(f"{code} {body}")
    return body


async def attempt():
    cluster = Cluster(sys.argv[1], 8, GRAPH)
    try:
        await cluster.found()
        leader = await cluster.leader()
        others = [it for it in cluster.nodes if it is not leader]
        away, leaving, staying = others[:2], others[2:5], others[5:]
        position = (await must(leader.ask("/v1/read?signals=y")))["wave"]
        await must(leader.ask("/v1/sinks/billing/commit", {"wave": position}))
        for node in away:
            node.kill()
        await asyncio.sleep(1.5)
        updates = [{"source": "x", "value": 10**15 + n * 7919 if n % 2 else -(10**15)} for n in range(60_000)]
        for seq in (1, 2, 3):
            last = (await must(leader.ask("/v1/write", {"writer": "w", "seq": seq, "updates": updates}, 10)))["wave"]

        async def drain(within):
            for node in leaving:
                await leader.ask("/v1/drain", {"node": node.name})
            end = now() + within
            while any(it.runs() for it in leaving) and now() < end:
                await asyncio.sleep(0.1)
            return not any(it.runs() for it in leaving)

        # A drain may rightly wait for the dead ones.
        if "--control" in sys.argv or not await drain(20):
            for node in away:
                node.start()
            if not await drain(30):
                raise RuntimeError("the drain did not end")
        cluster.nodes = [it for it in cluster.nodes if it not in leaving]
        await asyncio.sleep(3)
        if cause := await cluster.whole(20, [it for it in cluster.nodes if it.runs()]):
            raise RuntimeError(cause)
        for node in (leader, staying[0]):
            node.kill()
            node.wipe()
        for node in cluster.nodes:
            if not node.runs():
                node.start()
        await cluster.whole(30)
        await asyncio.sleep(2)
        async with contextlib.aclosing(frames(leader.http, "signals=y&sink=billing&empty=true", 6)) as events:
            async for code, frame in events:
                if code != 200:
                    print(f"expected: the waves after {position}, where the sink has committed\ngot: {code} {frame}")
                    return 1
                if frame["wave"] >= last:
                    return 0
    finally:
        cluster.close()


async def main():
    """About two attempts in three show it."""
    end = now() + 50
    while not (code := await attempt()) and now() < end:
        pass
    return code


run(main)
