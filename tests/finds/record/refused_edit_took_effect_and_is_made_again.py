"""One `wavefront edit` takes effect twice, and erases a total that was added in between.

The node that took the edit is cut off (with --pause: stopped) for 2 s, just as the edit comes into force. Meanwhile another operator adds
the total again. The node asks the leader again by itself, and passes on "400, the graph has changed since the plan", so the command plans again.
SCRIPT PROGRAM [--control] [--pause] [--http]. The control has no fault. --http sends one request with `base`, and looks for the 400.
"""

# Also: --pause
# Also: --http

import asyncio
import subprocess
import sys

from lib import Cluster, now, run

TOTAL = {"name": "energy", "kind": "total", "inputs": ["meter"]}


async def main():
    cluster = Cluster(
        sys.argv[1], 3, {"sources": [{"name": "meter"}], "reactors": [TOTAL]}, ["--link-delay-ms", "30..30"]
    )
    try:
        await cluster.found()
        leader = await cluster.leader()
        node = next(it for it in cluster.nodes if it is not leader)
        await asyncio.sleep(1)

        async def remove():
            if "--http" in sys.argv:
                base = (await node.ask("/v1/graph"))[1]["id"]
                return await node.ask(
                    "/v1/graph", {"edit": {"remove": ["energy"]}, "base": base, "drop_state": ["energy"]}, 20
                )
            words = ["edit", "--remove", "energy", "--drop-state", "energy", "--http", f"{node.host}:7400"]
            process = await asyncio.create_subprocess_exec(
                cluster.program, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
            )
            text = (await process.communicate())[0].decode()
            return process.returncode, text

        first, end = asyncio.create_task(remove()), now() + 15
        while "graph_changed" not in leader.log():
            assert now() < end, "the edit was not made"
            await asyncio.sleep(0.002)
        if "--control" not in sys.argv:
            node.pause() if "--pause" in sys.argv else cluster.cut((node, it) for it in cluster.nodes if it is not node)
        began = now()
        base = (await leader.ask("/v1/graph"))[1]["id"]
        added = await leader.ask("/v1/graph", {"edit": {"reactors": [TOTAL]}, "base": base}, 10)
        assert added[0] == 200 and added[1]["plan"]["added"] == ["energy"], added
        print("the first edit is in force, and `energy` is added again from wave", added[1]["wave"])
        written = await leader.ask(
            "/v1/write", {"writer": "w", "seq": 1, "updates": [{"source": "meter", "value": 42}]}
        )
        print("write:", written, "read:", await leader.ask("/v1/read?signals=energy"))
        await asyncio.sleep(max(0, began + 2 - now()))
        node.resume()
        cluster.cut()
        code, answer = await first
        print("the first edit answers:", code, answer)
        print("at last:", last := await leader.ask("/v1/read?signals=energy"))
        print("changes in the leader's log:", leader.log().count("graph_changed"))
        return int(code == 400 if "--http" in sys.argv else last[0] == 400)
    finally:
        cluster.close()


run(main)
