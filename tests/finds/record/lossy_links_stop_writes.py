#!/usr/bin/env python3
"""Halvard's calm load on 5 nodes whose links have 10 ms of real delay each way and lose 2 % of the packets, with Linux's usual TCP (cubic).

SCRIPT PROGRAM [--control]. The control loses nothing. It needs cc and /dev/net/tun. NODES, MS, LOSS, LOAD, SCALE and TCP vary it.
With --no-bbr the nodes cannot choose another TCP, and such links cannot carry the load.
"""

import asyncio
import collections
import json
import os
import subprocess
import sys
import tempfile

from lib import Cluster, Service, now, run
from wire import Wire

setting = os.environ.get


async def main():
    program, work = sys.argv[1], tempfile.TemporaryDirectory()
    subprocess.run(
        [
            program,
            "generate",
            "halvard",
            work.name,
            "--seconds",
            "60",
            "--load",
            setting("LOAD", "1"),
            "--scale",
            setting("SCALE", "1"),
        ],
        check=True,
        capture_output=True,
    )
    cluster, bench = Cluster(program, int(setting("NODES", 5)), json.load(open(work.name + "/graph.json"))), None
    try:
        wire = Wire(cluster, setting("MS", 10), "lock cubic" if "--no-bbr" in sys.argv else setting("TCP", "cubic"))
        await cluster.found()
        bench = subprocess.Popen(
            [program, "bench", "--attach", "127.0.1.1:7400", "--traffic", work.name + "/calm.json", "--no-verify"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        service = Service(cluster, signals="grid/readings", source="sub/1/stress", pause=0.1)
        await asyncio.sleep(4)
        wire.lose(0 if "--control" in sys.argv else setting("LOSS", 2))
        began, saved, risen, stall = now(), 0, now(), 0
        while now() < began + 40:
            newest = max(
                it.get("saved_wave", 0) for it in await asyncio.gather(*(node.status() for node in cluster.nodes))
            )
            stall = max(stall, now() - risen)
            if newest > saved:
                saved, risen = newest, now()
            await asyncio.sleep(0.1)
        ended = now()
        service.stop()
        delays = [round(service.longest_delay(node, began, ended), 1) for node in cluster.nodes]
        logs = "".join(node.log() for node in cluster.nodes)
        print(
            f"in 40 s: no wave was saved for {stall:.1f} s, and no small write for {service.longest_without_write(began, ended):.1f} s; "
            f"from a receipt to each node's sink {delays} s; {logs.count('event=elected')} elections; "
            f"refusals {dict(collections.Counter(it[1] for each in service.refusals.values() for it in each))}"
        )
        wire.lose(0)
        print("without the loss:", await cluster.whole(30) or "whole", f"after {now() - ended:.1f} s")
        if setting("VERBOSE"):
            print(*sorted(it[14:200] for it in logs.splitlines() if "started" not in it)[:40], sep="\n")
        return 1 if stall > 5 or max(delays) > 2 else 0
    finally:
        bench and bench.kill()
        cluster.close()


run(main)
