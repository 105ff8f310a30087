#!/usr/bin/env python3
"""Dated readings, edits, and sinks that come and go, on three nodes. Prints each node's memory, and the size of a backup, every minute.

levels_off.py PROGRAM MINUTES [--no-edits] [--no-sinks]. Exits 1 if the last third of the run has a tenth more memory than the third before.
"""

import asyncio
import collections
import itertools
import os
import random
import statistics
import sys
import time
from contextlib import aclosing
from pathlib import Path

from lib import Cluster, frames, run

METERS, FEEDERS = 1000, 20
DRAW = random.Random(1)
ANSWERS: collections.Counter[str] = collections.Counter()


def graph() -> dict[str, object]:
    sources = [{"name": name, "remember": 50} for name in ["spot", *(f"m/{n}" for n in range(METERS))]]
    reactors = [{"name": "price", "kind": "linear", "inputs": ["spot"], "params": {"weights": [2]}}]
    reactors += [{"name": f"used/{n}", "kind": "register", "inputs": [f"m/{n}"]} for n in range(METERS)]
    for feeder in range(FEEDERS):
        used = [f"used/{n}" for n in range(feeder, METERS, FEEDERS)]
        reactors += [
            {"name": f"f/{feeder}/total", "kind": "total", "inputs": used},
            {"name": f"f/{feeder}/window", "kind": "window", "inputs": used, "params": {"ms": 10_000}},
            {"name": f"f/{feeder}/bill", "kind": "bill", "inputs": ["price", *used]},
        ]
    return {"sources": sources, "reactors": reactors}


async def write(cluster: Cluster) -> None:
    """A dial shows its time. Some readings are late, and some are corrected."""
    for seq in itertools.count(1):
        now_ms = int(time.time() * 10) * 100
        updates = [{"source": "spot", "value": DRAW.randrange(9), "at_ms": now_ms}] * (seq % 200 == 1)
        for meter in DRAW.sample(range(METERS), 40):
            at_ms = now_ms - DRAW.choice([0, 0, 0, 100, 3000])
            updates.append({"source": f"m/{meter}", "value": at_ms % 10**10 + DRAW.randrange(2), "at_ms": at_ms})
        body = {"writer": "meters", "seq": seq, "updates": updates}
        while (code := (await DRAW.choice(cluster.nodes).ask("/v1/write", body))[0]) != 200:
            ANSWERS[f"write {code}"] += 1
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.02)


async def edit(cluster: Cluster) -> None:
    """Each edit moves a meter, retunes the price, and replaces a signal by one of a new name."""
    feeder_of = [meter % FEEDERS for meter in range(METERS)]
    for count in itertools.count():
        meter = DRAW.randrange(METERS)
        old, new = feeder_of[meter], (feeder_of[meter] + 1) % FEEDERS
        ways = itertools.product([(old, "remove"), (new, "add")], ["total", "window", "bill"])
        change = {
            "rewire": [{"name": f"f/{feeder}/{kind}", way: [f"used/{meter}"]} for (feeder, way), kind in ways],
            "retune": [{"name": "price", "params": {"offset": count}}],
            "reactors": [{"name": f"new/{count}", "kind": "sum", "inputs": ["spot"]}],
            "remove": [f"new/{count - 1}"] * (count > 0),
        }
        code, body = await DRAW.choice(cluster.nodes).ask("/v1/graph", {"edit": change}, 70)
        assert code == 200, body
        ANSWERS["edits"] += 1
        feeder_of[meter] = new
        await asyncio.sleep(2)


async def visit(cluster: Cluster) -> None:
    while True:
        node = DRAW.choice(cluster.nodes)
        wave = (await node.status()).get("saved_wave", 0)
        start = DRAW.choice(["", f"&after={max(wave - 300, 1)}", f"&after={wave + 10**6}"])
        signals = DRAW.choice(["f/*", f"used/{DRAW.randrange(100)}*", "*"])
        async with aclosing(frames(node.http, f"signals={signals}{start}", 1.0)) as stream:
            left = DRAW.randrange(100)
            async for code, _ in stream:
                ANSWERS[f"frames {code}"] += 1
                if (left := left - 1) < 0:
                    break


async def backup_kb(cluster: Cluster) -> int:
    file = f"{cluster.folder}/{time.time()}.wfa"
    command = [cluster.program, "backup", file, "--http", "{}:{}".format(*cluster.nodes[0].http)]
    await (await asyncio.create_subprocess_exec(*command, stdout=-3)).wait()
    size = os.path.getsize(file)
    os.remove(file)
    return size >> 10


def memory_mb(cluster: Cluster) -> list[int]:
    pages = [int(Path(f"/proc/{node.process.pid}/statm").read_text().split()[1]) for node in cluster.nodes]
    return [count * os.sysconf("SC_PAGESIZE") >> 20 for count in pages]


async def main() -> int:
    cluster, minutes = Cluster(sys.argv[1], 3, graph(), ["--set", "history_s=30"]), int(sys.argv[2])
    try:
        await cluster.found()
        jobs = [write] + [edit] * ("--no-edits" not in sys.argv) + [visit] * 4 * ("--no-sinks" not in sys.argv)
        tasks, totals = [asyncio.create_task(job(cluster)) for job in jobs], []
        for minute in range(1, minutes + 1):
            for ended in (await asyncio.wait(tasks, timeout=60, return_when=asyncio.FIRST_COMPLETED))[0]:
                ended.result()
            totals.append(sum(memory := memory_mb(cluster)))
            print(f"{minute}: {memory} MB, a backup {await backup_kb(cluster)} KB, {dict(ANSWERS)}", flush=True)
        for task in tasks:
            task.cancel()
        # A busy node keeps what it has freed.
        await asyncio.sleep(20)
        print(f"at rest: {memory_mb(cluster)} MB")
        third = max(minutes // 3, 1)
        return int(statistics.mean(totals[-third:]) > 1.1 * statistics.mean(totals[-2 * third : -third]))
    finally:
        cluster.close()


run(main)
