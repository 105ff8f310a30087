#!/usr/bin/env python3
"""On links of 50 ms each way, with no loss, how long a node with an emptied disk takes to be a replica again.

SCRIPT PROGRAM [--control]. The control has links of 1 ms. It needs cc and /dev/net/tun.
"""

import json
import os
import subprocess
import sys
import tempfile

from lib import Cluster, now, run
from wire import Wire


async def main():
    program, work = sys.argv[1], tempfile.TemporaryDirectory()
    subprocess.run(
        [program, "generate", "halvard", work.name, "--seconds", os.environ.get("SECONDS_", "60")],
        check=True,
        capture_output=True,
    )
    cluster = Cluster(program, 3, json.load(open(work.name + "/graph.json")))
    try:
        wire = Wire(cluster, 1 if "--control" in sys.argv else 50)
        await cluster.found()
        subprocess.run(
            [
                program,
                "bench",
                "--attach",
                "127.0.1.1:7400",
                "--traffic",
                work.name + "/storm.json",
                "--no-verify",
                "--rate-factor",
                os.environ.get("FACTOR", "4"),
            ],
            check=True,
            capture_output=True,
            timeout=200,
        )
        leader = await cluster.leader()
        node = next(it for it in cluster.nodes if it is not leader)
        size = (await node.status())["usage"]["disk_bytes"] >> 20
        node.kill()
        node.wipe()
        node.start()
        began = now()
        cause = await cluster.whole(130)
        print(f"{size} MB of history: {cause or 'a replica'} after {now() - began:.0f} s")
        wire.lose(0)
        return 1 if now() - began > 60 else 0
    finally:
        cluster.close()


run(main)
