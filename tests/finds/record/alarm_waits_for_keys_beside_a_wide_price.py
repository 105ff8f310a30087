"""Promise (keys.md, On a cluster): a plain signal that does not depend on keys never waits for them.
Trigger: the plain signals that keyed ones read are estimated to cost over 0.2 ms a wave together, and the keys are overloaded.
Nobody writes to those plain signals, and the alarm has no link to them or to the keys. In the control they are cheaper.

Three nodes, default settings, no fault. Needs root. SCRIPT PROGRAM [--control]
"""

import asyncio
import collections
import os
import statistics
import sys

from lib import Cluster, now, run

PLANS = 10 if "--control" in sys.argv else int(os.environ.get("PLANS", 10_000))
GRAPH = {
    "keys": {"meter": {"expected": 10_000, "retain_days": 40, "parts": 1}},
    "sources": [{"name": "dial", "per": "meter"}, {"name": "load"}, {"name": "spot", "initial": 1}],
    "reactors": [
        *(
            {"name": f"plan/{n}", "kind": "linear", "inputs": ["spot"], "params": {"weights": [n + 1]}}
            for n in range(PLANS)
        ),
        {"name": "price", "kind": "max", "inputs": [f"plan/{n}" for n in range(PLANS)]},
        {"name": "slow", "kind": "digest", "per": "meter", "inputs": ["dial", "price"], "params": {"rounds": 200_000}},
        {"name": "alarm", "kind": "threshold", "inputs": ["load"], "params": {"on_above": 9, "off_below": 5}},
    ],
}


async def main():
    cluster, waits, codes = (
        Cluster(sys.argv[1], 3, GRAPH),
        collections.defaultdict(list),
        collections.defaultdict(collections.Counter),
    )

    async def writer(name, node, rows):
        began = now()
        while True:
            code, _ = await node.ask(
                "/v1/write",
                ('{"writer":"%s","seq":%d,"updates":[%s]}' % (name, len(waits[name]) + 1, rows)).encode(),
                10,
            )
            codes[name.split("-")[0]][code] += 1
            waits[name].append(now() - began) if code == 200 else None
            await asyncio.sleep(0.05)
            began = now() if code == 200 else began

    try:
        await cluster.found()
        rows = lambda n: ",".join(
            '{"source":"dial","key":%d,"value":%d}' % (n * 400 + it, hash((it, 7)) >> 2) for it in range(400)
        )
        tasks = [asyncio.create_task(writer(f"meters-{n}", cluster.nodes[1], rows(n))) for n in range(40)]
        await asyncio.sleep(4)
        tasks.append(asyncio.create_task(writer("alarm", cluster.nodes[2], '{"source":"load","value":10}')))
        await asyncio.sleep(15)
        [it.cancel() for it in tasks]
        usual = statistics.median(waits["alarm"] or [15])
        print({name: dict(it) for name, it in codes.items()})
        print(
            f"expected the alarm's writes saved at once, got a median wait of {usual:.3f} s and {codes['alarm'][429]} refusals"
        )
        return 2 if not codes["meters"][429] else int(usual > 0.25)
    finally:
        cluster.close()


run(main)
