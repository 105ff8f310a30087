#!/usr/bin/env python3
"""On slow links, wide sinks cause elections, and so do mere checkpoints.

Five nodes may each send 20 Mbit/s to their peers. One source with 20,000 readers is written about 50 times a second. Three nodes have one subscriber of all.
SCRIPT PROGRAM [--control] [--checkpoints]. The control's subscribers take one signal. With --checkpoints the links have 10 Mbit/s and there is no such
subscriber, and its control has 2,000 readers. It needs tc with htb.
"""
# Also: --checkpoints

import asyncio
import itertools
import random
import sys

from lib import BROKEN, Cluster, Node, Service, _open, run
from narrow import is_held_up, narrow

IS_CONTROL = "--control" in sys.argv
MBIT, SINKS, FAN = (10, 0, 2000 if IS_CONTROL else 20000) if "--checkpoints" in sys.argv else (20, 3, 20000)


async def write(cluster: Cluster) -> None:
    for seq in itertools.count(1):
        body = {"writer": "hot", "seq": seq, "updates": [{"source": "m", "value": random.randrange(10**9)}]}
        while (await random.choice(cluster.nodes).ask("/v1/write", body))[0] != 200:
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.015)


async def follow(node: Node) -> None:
    query = "/v1/subscribe?signals=r" + ("7" if IS_CONTROL else "*")
    while True:
        try:
            _, _, reader, writer = await _open(node.http, query, None, None)
            while await reader.read(1 << 22):
                pass
            writer.transport.abort()
        except BROKEN:
            pass
        await asyncio.sleep(0.5)


async def main() -> int:
    sources = [{"name": "x", "merge": "sum"}, {"name": "m"}]
    reactors = [
        {"name": f"r{n}", "kind": "linear", "inputs": ["m"], "params": {"weights": [n + 1]}} for n in range(FAN)
    ]
    cluster = Cluster(sys.argv[1], 5, {"sources": sources, "reactors": reactors})
    try:
        await cluster.found()
        narrow(cluster, MBIT)
        service, tasks = Service(cluster, pause=0.1), [asyncio.create_task(write(cluster))]
        await asyncio.sleep(3)
        tasks += [asyncio.create_task(follow(node)) for node in cluster.nodes[::-1][:SINKS]]
        shows = await is_held_up(cluster, service, 5 - SINKS)
        service.stop()
        for task in tasks:
            task.cancel()
        return int(shows)
    finally:
        cluster.close()


run(main)
