#!/usr/bin/env python3
"""The same bug as tls_dial_stays_dead.py, with no crash: two of three nodes run and can reach each other, and nothing is written.

SCRIPT PROGRAM [--control]. The control takes the same steps without TLS.
"""

import asyncio
import sys

import tls
from lib import Cluster, Service, now, run


async def main():
    cluster = Cluster(sys.argv[1], 3, {"sources": [{"name": "x", "merge": "sum"}]})
    try:
        if "--control" not in sys.argv:
            tls.use(cluster)
        await cluster.found()
        service, leader = Service(cluster, pause=0.1), await cluster.leader()
        victim, other = [it for it in cluster.nodes if it is not leader]
        # Its link to the leader goes down twice, and in between its process stands still for a moment.
        cluster.cut([(victim, leader)])
        await asyncio.sleep(4)
        victim.pause()
        cluster.cut()
        await asyncio.sleep(1.2)
        cluster.cut([(victim, leader)])
        victim.resume()
        await asyncio.sleep(4)
        cluster.cut()
        await asyncio.sleep(5)
        print(
            "all is mended:",
            await cluster.whole(10) or (await leader.status())["health"],
            "can_lose",
            (await leader.status())["can_lose"],
        )
        other.kill()
        began = now()
        await asyncio.sleep(25)
        service.stop()
        gap = service.longest_without_write(began, now())
        print(f"after the loss of the third node, no write for {gap:.1f} of 25 s")
        return 1 if gap > 5 else 0
    finally:
        cluster.close()


run(main)
