"""Promise (guarantees.md): "An acknowledged wave reaches the sinks" within 2 s. If the machines do not keep up, writers "take turns,
and then those who cause the load get 429". Only a sudden load with ingest shards may be late.
Trigger: 40 writers steadily send batches of 100 updates to a standard keyed reactor that takes about 0.4 ms for each. Another writes
an unrelated source. Default settings, no shards, no fault. The first burst is left out, so only what is saved after it is judged.
The control pads each batch past 8 KiB with unrelated updates. Needs root. SCRIPT PROGRAM [--control]
"""

import asyncio
import os
import random

from lib import frames, now, reactor, script

GRAPH = {
    "keys": {"meter": {"expected": 5000, "retain_days": 40}},
    "sources": [{"name": "use", "per": "meter", "merge": "sum"}, {"name": "x"}],
    "reactors": [reactor("work", "digest", ["use"], "meter", rounds=200_000), reactor("all", "group_sum", ["work"])],
}
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


@script(3, GRAPH)
async def test(cluster, control):
    acks, shown, draw = {}, {}, random.Random(1)
    padding = ['{"source":"x","value":%d}' % draw.getrandbits(62) for _ in range(1000 if control else 0)]

    async def write(name, rows, pause):
        seq, rows = 1, ",".join(rows)
        while True:
            code, answer = await draw.choice(cluster.nodes).ask(
                "/v1/write", ('{"writer":"%s","seq":%d,"updates":[%s]}' % (name, seq, rows)).encode(), 8
            )
            if code == 200:
                seq += 1
                pause or acks.setdefault(answer["wave"], now())
            await asyncio.sleep(pause if code == 200 else 0.1)

    async def follow():
        while True:
            async for code, frame in frames(
                cluster.nodes[1].http, f"signals=all&empty=true&after={max(shown, default=1)}", 60
            ):
                code == 200 and shown.setdefault(frame["wave"], now())
            await asyncio.sleep(0.05)

    rows = lambda: ['{"source":"use","key":%d,"value":1}' % draw.randrange(5000) for _ in range(100)] + padding
    tasks = [write(f"w{n}", rows(), 0) for n in range(40)] + [
        write("other", ['{"source":"x","value":1}'], 0.01),
        follow(),
    ]
    tasks, start = [asyncio.create_task(it) for it in tasks], now()
    delays = lambda since: [shown.get(wave, now()) - at for wave, at in acks.items() if at > since]
    await asyncio.sleep(10)
    while any(wave not in shown and now() - at > 1 for wave, at in acks.items()) and now() < start + 50:
        await asyncio.sleep(0.1)
    began = now()
    print(f"the first burst was up to {max(delays(0)):.1f} s late, and over after {began - start:.0f} s")
    await asyncio.sleep(50)
    [it.cancel() for it in tasks]
    late = delays(began)
    return (
        max(late) > 4,
        "each frame within 2 s of its receipt",
        f"up to {max(late):.1f} s, and {sum(it > 2 for it in late)} of {len(late)} waves late",
    )
