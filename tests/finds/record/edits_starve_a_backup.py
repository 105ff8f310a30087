"""While a script retunes a reactor five times a second, `wavefront backup` hangs, on a healthy cluster with default settings.

It ends once the edits do, or fails after two minutes (--long shows that). The control makes an edit every second.
It imports the lib.py of tests/finds/record.
    edits_starve_a_backup.py PROGRAM [--control] [--long]
"""

import asyncio
import os
import sys

from lib import Cluster, Service, now, run

GRAPH = {
    "sources": [{"name": "x", "merge": "sum"}] + [{"name": f"meter/{n}"} for n in range(100)],
    "reactors": [{"name": "feeder", "kind": "linear", "inputs": ["x"], "params": {"weights": [1]}}]
    + [{"name": f"sum/{n}", "kind": "sum", "inputs": [f"meter/{n * 8 + k}" for k in range(8)]} for n in range(12)],
}


async def main():
    cluster, edits = Cluster(sys.argv[1], 3, GRAPH), []

    async def retune():
        while True:
            edit = {"retune": [{"name": "feeder", "params": {"offset": len(edits) + 1}}]}
            code, _ = await cluster.nodes[0].ask("/v1/graph", {"edit": edit}, 10)
            edits.extend([now()] * (code == 200))
            await asyncio.sleep(1 if "--control" in sys.argv else 0.15)

    try:
        await cluster.found()
        service = Service(cluster, signals="feeder")
        await asyncio.sleep(3)
        editor = asyncio.create_task(retune())
        await asyncio.sleep(2)
        began, file = now(), os.path.join(cluster.folder, "backup.wfa")
        command = [cluster.program, "backup", file, "--http", "{}:{}".format(*cluster.nodes[1].http)]
        backup = await asyncio.create_subprocess_exec(*command, stdout=-1, stderr=-2)
        output = asyncio.create_task(backup.communicate())
        await asyncio.wait([output], timeout=150 if "--long" in sys.argv else 25)
        took, code = now() - began, backup.returncode
        health = (await cluster.nodes[0].status()).get("health")
        editor.cancel()
        text = (await output)[0].decode().strip()
        wait = service.longest_without_write(began, began + took)
        print(
            f"{len(edits)} edits, {health}, writes waited {wait:.1f} s. After {took:.1f} s the backup's exit is {code}"
        )
        print(f"It ended {now() - began - took:.1f} s after the edits: {text}")
        service.stop()
        return 2 if not edits else 1 if code != 0 or took > 10 else 0
    finally:
        cluster.close()


run(main)
