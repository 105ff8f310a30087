"""Promise (operations.md, Broken links and overload; keys.md, On a cluster): under overload only the batches that reach the slow
signals wait, "and all others go on". A plain signal that does not depend on keys never waits for them.
Trigger: many writers overload a keyed signal with small batches, through the node that an alarm's writer also uses.
In the control the alarm's writer uses another node.

Three nodes, default settings, no fault. Needs root. SCRIPT PROGRAM [--control]
"""

import asyncio
import collections
import os
import sys

from lib import Cluster, now, run

WRITERS, ROUNDS, UPDATES = (
    int(os.environ.get(name, it)) for name, it in {"WRITERS": 500, "ROUNDS": 20_000, "UPDATES": 450}.items()
)
GRAPH = {
    "keys": {"meter": {"expected": 100_000, "retain_days": 40}},
    "sources": [{"name": "dial", "per": "meter"}, {"name": "load"}],
    "reactors": [
        {"name": "slow", "kind": "digest", "per": "meter", "inputs": ["dial"], "params": {"rounds": ROUNDS}},
        {"name": "alarm", "kind": "threshold", "inputs": ["load"], "params": {"on_above": 9, "off_below": 5}},
    ],
}


async def main():
    cluster = Cluster(sys.argv[1], 3, GRAPH, os.environ.get("FLAGS", "").split())
    acks, codes = collections.defaultdict(list), collections.defaultdict(collections.Counter)

    async def writer(name, node, rows):
        while True:
            code, _ = await node.ask(
                "/v1/write",
                ('{"writer":"%s","seq":%d,"updates":[%s]}' % (name, len(acks[name]) + 1, rows)).encode(),
                10,
            )
            codes[name.split("-")[0]][code] += 1
            acks[name].append(now()) if code == 200 else None
            await asyncio.sleep(0.1)

    try:
        await cluster.found()
        rows = lambda n: ",".join(
            '{"source":"dial","key":%d,"value":%d}' % (n * UPDATES + it, hash((it, 7)) >> 2) for it in range(UPDATES)
        )
        tasks = [asyncio.create_task(writer(f"meters-{n}", cluster.nodes[1], rows(n))) for n in range(WRITERS)]
        await asyncio.sleep(4)
        began = now()
        tasks.append(
            asyncio.create_task(
                writer("alarm", cluster.nodes[2 if "--control" in sys.argv else 1], '{"source":"load","value":10}')
            )
        )
        await asyncio.sleep(15)
        [it.cancel() for it in tasks]
        own, refused = acks["alarm"], codes["alarm"][429]
        wait = max(b - a for a, b in zip([began] + own, own + [now()]))
        print({name: dict(it) for name, it in codes.items()})
        print(
            f"expected no 429 for the alarm's writer, got {refused} in {codes['alarm'].total()} requests, and a wait of {wait:.1f} s"
        )
        return 2 if not codes["meters"][429] else int(refused > 2)
    finally:
        cluster.close()


run(main)
