"""A single DELETE of a named sink drops it, and answers 409 `outdated`, "nothing was done".

The node that took it is paused for 2 s once it has passed it on. A client that does as the answer says drops the sink again, with a commit made since.
SCRIPT PROGRAM [--control]. The control has no pause.
"""

import asyncio
import sys

from lib import Cluster, run


async def main():
    cluster = Cluster(sys.argv[1], 3, {"sources": [{"name": "x"}], "reactors": []}, ["--link-delay-ms", "50..50"])
    try:
        await cluster.found()
        leader = await cluster.leader()
        node = next(it for it in cluster.nodes if it is not leader)

        async def sinks():
            await asyncio.sleep(0.6)
            return (await leader.status()).get("sinks")

        wave = (await leader.ask("/v1/read?signals=x"))[1]["wave"]
        print("commit:", await leader.ask("/v1/sinks/s/commit", {"wave": wave}), await sinks())
        drop = asyncio.create_task(node.ask(f"/v1/sinks/s?as_of={wave}", timeout=10, method="DELETE"))
        await asyncio.sleep(0.08)
        "--control" in sys.argv or node.pause()
        await asyncio.sleep(1.4)
        print("sinks meanwhile:", left := await sinks())
        node.resume()
        print("the only DELETE answers:", answer := await drop)
        return int(not left and answer[0] == 409)
    finally:
        cluster.close()


run(main)
