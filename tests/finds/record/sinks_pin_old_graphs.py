#!/usr/bin/env python3
"""Each open sink keeps the whole graph that was in force when it subscribed, so edits and sinks together use up a node's memory.

SCRIPT PROGRAM [--control]. The control makes the same edits and opens the same sinks, but all of them after the last edit.
"""

import asyncio
import json
import os
import subprocess
import sys
import tempfile

from lib import Cluster, frames, run

COUNT, MEMORY = int(os.environ.get("COUNT", 280)), 1 << 30


async def main():
    with tempfile.TemporaryDirectory() as work:
        subprocess.run([sys.argv[1], "generate", "halvard", work], check=True, capture_output=True)
        graph = json.load(open(work + "/graph.json"))
    cluster = Cluster(sys.argv[1], 3, graph, ["--set", f"memory_bytes={MEMORY}"])
    try:
        await cluster.found()
        sinks = []

        async def follow(number, node):
            async for _ in frames(node.http, f"signals=feeder/{number}/alarm", 30):
                pass

        def subscribe(number):
            sinks.extend(asyncio.create_task(follow(number, node)) for node in cluster.nodes)

        async def memory():
            return [(await node.status(5))["resident_bytes"] >> 20 for node in cluster.nodes]

        before = await memory()
        for number in range(COUNT):
            edit = {"retune": [{"name": f"feeder/{number}/alarm", "params": {"on_above": 5}}]}
            while (await cluster.nodes[0].ask("/v1/graph", {"edit": edit}, 30))[0] != 200:
                await asyncio.sleep(0.1)
            if "--control" not in sys.argv:
                subscribe(number)
        if "--control" in sys.argv:
            [subscribe(number) for number in range(COUNT)]
        await asyncio.sleep(5)
        after, alive = await memory(), sum(not it.done() for it in sinks)
        answer = await cluster.nodes[0].ask(
            "/v1/write", {"writer": "w", "seq": 1, "updates": [{"source": "tx/0/0", "value": 1}]}
        )
        print(f"{COUNT} edits, {alive} open sinks of one signal: from {before} to {after} MB; a write gets {answer}")
        [it.cancel() for it in sinks]
        for seconds in range(10, 1 + int(os.environ.get("WATCH", 10)), 10):
            await asyncio.sleep(10)
            code, _ = await cluster.nodes[0].ask("/v1/write", {"writer": f"w{seconds}", "seq": 1, "updates": []})
            print(f"{seconds} s after the sinks have left: {await memory()} MB, and a write gets {code}")
        return 1 if max(after) > max(before) + 400 else 0
    finally:
        cluster.close()


run(main)
