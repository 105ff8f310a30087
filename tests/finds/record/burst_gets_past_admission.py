"""Promise (guarantees.md): "An acknowledged wave reaches the sinks" within 2 s. Under overload "those who cause the load get 429".
Trigger: 60 writers each send one costly batch, right after a load of cheap ones. With `--shards` there are two ingest shards
and no cheap batches. The control has neither. Needs root. SCRIPT PROGRAM [--control | --shards]
"""

import asyncio
import sys

from lib import frames, now, reactor, script

GRAPH = {
    "keys": {"meter": {"expected": 4000, "retain_days": 40, "parts": 1}},
    "sources": [{"name": it, "per": "meter", "merge": "sum"} for it in ("cheap", "costly")],
    "reactors": [
        reactor("slow", "digest", ["costly"], "meter", rounds=30_000),
        reactor("quick", "count", ["cheap"], "meter"),
    ],
}
SHARDS = "--shards" in sys.argv and "--control" not in sys.argv


@script(3, GRAPH, ["--set", "ingest_shards=2"] * SHARDS)
async def test(cluster, control):
    acks, shown, refusals = {}, {}, []

    async def follow():
        while True:
            async for code, frame in frames(
                cluster.nodes[1].http, f"signals=slow&keys=1&empty=true&after={max(shown, default=1)}", 100
            ):
                shown.setdefault(frame["wave"], now()) if code == 200 else print("the sink's stream ended:", frame)

    def rows(source, n):
        return ",".join(
            '{"source":"%s","key":%d,"value":%d}' % (source, 2000 * n + it, hash((it, 7)) >> 30) for it in range(2000)
        )

    async def write(name, seq, rows):
        while (
            answer := await cluster.nodes[1].ask(
                "/v1/write", ('{"writer":"%s","seq":%d,"updates":[%s]}' % (name, seq, rows)).encode(), 10
            )
        )[0] != 200:
            refusals.append(answer[0])
            await asyncio.sleep(0.2)
        acks.setdefault(answer[1]["wave"], now())

    async def warm(n, end):
        own, seq = rows("cheap", n), 0
        while now() < end:
            await write(f"cheap{n}", seq := seq + 1, own)

    sink, costly = asyncio.create_task(follow()), [rows("costly", n) for n in range(60)]
    await asyncio.sleep(1)
    if not (control or SHARDS):
        await asyncio.gather(*(warm(n, now() + 3) for n in range(40)))
    acks.clear(), refusals.clear()
    await asyncio.wait_for(asyncio.gather(*(write(f"costly{n}", 1, it) for n, it in enumerate(costly))), 120)
    while max(acks) not in shown and now() < max(acks.values()) + 30:
        await asyncio.sleep(0.1)
    sink.cancel()
    delay = max(shown.get(wave, now()) - at for wave, at in acks.items())
    return delay > 2, "each frame within 2 s of its receipt", f"{delay:.1f} s, with {len(refusals)} refusals"
