#!/usr/bin/env python3
"""With TLS, a dial whose handshake is never answered is kept for 60 to 230 s, and all packets for that peer go into it.

SCRIPT PROGRAM [--control] [--wait]. The control takes the same steps without TLS. --wait waits for the end of the stall.
"""

import asyncio
import socket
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
        # The node restarts. It listens before it reads its folder, and the signal stands for that taking 0.3 s.
        victim.kill()
        victim.start()
        while True:
            try:
                socket.create_connection((victim.host, 7401)).close()
                break
            except OSError:
                assert victim.runs()
        victim.pause()
        await asyncio.sleep(0.3)
        # Its machine loses power, so no packet ends its connections. It is back after 3 s.
        cluster.cut([(victim, leader), (victim, other)])
        victim.kill()
        victim.lose_memory()
        await asyncio.sleep(3)
        cluster.cut()
        victim.start()
        back = now()
        cause = await cluster.whole(15)
        print(f"{now() - back:.1f} s after its start:", cause or "all are replicas")
        if cause:
            print("it waits for", (await victim.status()).get("waiting_for"))
        if "--wait" in sys.argv:
            await cluster.whole(300)
            print(f"it is a replica after {now() - back:.0f} s")
        else:
            cause = cause and await cluster.whole(61 - (now() - back))
            print(f"{now() - back:.1f} s after its start:", cause or "all are replicas")
        service.stop()
        return 1 if now() - back > 60 else 0
    finally:
        cluster.close()


run(main)
