"""Each attempt of a sink whose `after` lies in the future leaves memory and work behind on the runners, for good.

Needs Linux, root, nftables and Python 3.11.
    future_sinks_leak_memory.py PROGRAM [--control]

Three nodes with default settings, and a graph of 40,000 sources and 6,000 reactors. For 45 s, 800 sinks resume after a
wave of another cluster. Each gets its 503 after 4 s and tries again. Then they all leave.
In the control they resume after the present wave, and hang up every 4 s.
"""

import asyncio
import contextlib
import random
import sys

from lib import Cluster, Service, frames, now, run

GRAPH = {
    "sources": [{"name": f"s{n}"} for n in range(40_000)],
    "reactors": [{"name": f"r{n}", "kind": "sum", "inputs": [f"s{n}"]} for n in range(6_000)],
}
SINKS, SECONDS, GROWTH_MB_MAX = 800, 45, 100


async def main():
    cluster = Cluster(sys.argv[1], 3, GRAPH)
    try:
        await cluster.found()
        service, attempts = Service(cluster, signals="r0", source="s0", pause=0.05), [0]

        async def sink(number, end, is_lost):
            node = cluster.nodes[number % 3]
            await asyncio.sleep(random.random() * 4)
            while now() < end:
                attempts[0] += 1
                after = 10**9 if is_lost else service.frames[node][-1][1]
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(6 if is_lost else 4):
                        async with contextlib.aclosing(frames(node.http, f"signals=r59*&after={after}", 6)) as events:
                            async for _ in events:
                                pass
                await asyncio.sleep(random.random() * 0.1)

        async def usage():
            """Megabytes, and the share of a core, of all nodes together once the sinks have left."""
            await asyncio.sleep(4)
            before = [await it.status() for it in cluster.nodes]
            await asyncio.sleep(4)
            after = [await it.status() for it in cluster.nodes]
            return (
                sum(it["resident_bytes"] for it in after) >> 20,
                sum(b["cpu_s"] - a["cpu_s"] for a, b in zip(before, after)) / 4,
            )

        await asyncio.sleep(1)
        await asyncio.gather(*(sink(it, now() + 6, False) for it in range(SINKS)))
        (first_mb, first_cores), attempts[0] = await usage(), 0
        await asyncio.gather(*(sink(it, now() + SECONDS, "--control" not in sys.argv) for it in range(SINKS)))
        last_mb, last_cores = await usage()
        service.stop()
        print(
            f"before: {first_mb} MB and {first_cores:.2f} cores; "
            f"after {attempts[0]} attempts, with no such sink left: {last_mb} MB and {last_cores:.2f} cores"
        )
        if last_mb - first_mb > GROWTH_MB_MAX:
            print(f"expected: sinks that have left hold no memory\ngot: {last_mb - first_mb} MB more")
            return 1
        return 0
    finally:
        cluster.close()


run(main)
