"""guarantees.md: an acknowledged wave reaches the sinks within 2 s, and those who cause an overload get 429.

PROGRAM is checks/program. A plain kind declares no cost, and takes 200 ms for each update. Forty writers send one each, at once.
--control sends updates that take 1 ms."""

from lib import *

GRAPH = {"sources": [{"name": "work", "merge": "sum"}], "reactors": [reactor("slow", "slow", ["work"])]}


@script(3, GRAPH, ["--set", "reactor_timeout_ms=60000"])
async def test(cluster: Cluster, is_control: bool) -> tuple[bool, str, str]:
    sink = Sink(cluster.nodes[1], "signals=slow&empty=true")
    await sink.reach(await cluster.write({"source": "work", "value": 0}))

    async def delay() -> float:
        wave = await cluster.write({"source": "work", "value": 1 if is_control else 200})
        acknowledged = now()
        if not await sink.reach(wave):
            raise RuntimeError(f"the sink never got wave {wave}: {sink.refusal}")
        return now() - acknowledged

    longest = max(await asyncio.gather(*(delay() for _ in range(40))))
    return longest > 2, "each frame within 2 s of its receipt", f"{longest:.1f} s"
