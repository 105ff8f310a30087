"""Promise (operations.md, Broken links and overload): writers take turns, and small batches "go before larger ones".
(guarantees.md, Time): on every node, "Some write is acknowledged" every 5 s.
Trigger: 100 bulk writers overload five nodes with two ingest shards, on links of 20 Mbit/s. Each node also has a writer of single updates.
No fault. The control has no shards. Needs root, and tc with htb. SCRIPT PROGRAM [--control]
"""

import asyncio
import functools
import operator
import sys

from lib import Service, now, script
from narrow import narrow

ROWS = ",".join('{"source":"x","value":%d}' % (hash((n, 7)) >> 2) for n in range(2000))


@script(5, {"sources": [{"name": "x"}]}, [] if "--control" in sys.argv else ["--set", "ingest_shards=2"])
async def test(cluster, _):
    narrow(cluster, 20)
    service, acks = Service(cluster, pause=0.2), [[] for _ in range(100)]

    async def write(n):
        while True:
            body = '{"writer":"w%d","seq":%d,"updates":[%s]}' % (n, len(acks[n]) + 1, ROWS)
            code, _ = await cluster.nodes[n % 5].ask("/v1/write", body.encode(), 40)
            acks[n].append(now()) if code == 200 else await asyncio.sleep(0.1)

    tasks, began = [asyncio.create_task(write(n)) for n in range(100)], now()
    await asyncio.sleep(40)
    [it.cancel() for it in tasks]
    service.stop()
    every = sorted(functools.reduce(operator.iadd, acks, []) + [at for own in service.acks.values() for at, _ in own])
    pause = max(b - a for a, b in zip([began] + every, every + [now()]))
    print(f"{sum(map(len, acks))} large batches were saved, and for {pause:.1f} s no write at all")
    wait = max(service.longest_without_write(began, now(), [node]) for node in cluster.nodes)
    return wait > 5, "a small write on each node every 5 s", f"a wait of {wait:.1f} s"
