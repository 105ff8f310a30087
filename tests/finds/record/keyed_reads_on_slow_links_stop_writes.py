#!/usr/bin/env python3
"""A few readers of keyed signals stop writes and outputs, and cause elections, when links are slow.

Five nodes may each send MBIT to their peers. READERS clients each read one signal of 240,000 keys, again and again. Nothing fails.
SCRIPT PROGRAM [--control]. The control's readers ask for ten of the keys. It needs tc with htb.
"""

import asyncio
import collections
import os
import random
import sys

from lib import BROKEN, Cluster, Node, Service, _open, now, run
from narrow import is_held_up, narrow

MBIT, READERS = int(os.environ.get("MBIT", "20")), int(os.environ.get("READERS", "4"))


async def fill(node: Node) -> None:
    end = now() + 300
    for n in range(12):
        updates = [{"source": "m", "key": n * 20000 + k, "value": random.randrange(10**9)} for k in range(20000)]
        while (await node.ask("/v1/write", {"writer": "fill", "seq": n + 1, "updates": updates}, 10))[0] != 200:
            if now() > end:
                raise RuntimeError("the keys were not taken")
            await asyncio.sleep(0.1)


async def read(node: Node, signal: str, answers: collections.Counter[int]) -> None:
    query = f"/v1/read?signals={signal}" + "&keys=0,1,2,3,4,5,6,7,8,9" * ("--control" in sys.argv)
    while True:
        try:
            code, _, reader, writer = await _open(node.http, query, None, None)
            await reader.read()
            writer.transport.abort()
        except BROKEN:
            code = 0
        answers[code] += 1
        await asyncio.sleep(0.1)


async def main() -> int:
    sources = [{"name": "x", "merge": "sum"}, {"name": "m", "merge": "sum"}]
    reactors = [{"name": f"k{n}", "kind": "total_by_key", "inputs": ["m"]} for n in range(4)]
    cluster, answers = Cluster(sys.argv[1], 5, {"sources": sources, "reactors": reactors}), collections.Counter[int]()
    try:
        await cluster.found()
        await fill(cluster.nodes[0])
        await asyncio.sleep(12)  # The state is saved, so that only the readers load the links.
        narrow(cluster, MBIT)
        service = Service(cluster, pause=0.1)
        await asyncio.sleep(2)
        tasks = [asyncio.create_task(read(cluster.nodes[n % 5], f"k{n % 4}", answers)) for n in range(READERS)]
        shows = await is_held_up(cluster, service, 5)
        print(f"reads by status: {dict(answers)}")
        service.stop()
        for task in tasks:
            task.cancel()
        return int(shows)
    finally:
        cluster.close()


run(main)
