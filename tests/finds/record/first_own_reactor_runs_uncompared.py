"""reactors.md: if all copies' outputs differ, "Clients get none of them, and the reactor is quarantined from that wave
on". Here three healthy nodes all have the wave, and none has anything to catch up on.

PROGRAM is checks/program. An edit adds `fickle` (input times process id) to a graph that has no kind of the user's,
and x is written at once. A sink gets one process's number, and waves are withheld. It tries up to 10 times.
--control has a sound reactor of the user's in the graph from the start."""

from lib import *

SOUND = [reactor("sound", "highest", ["x"])] if "--control" in sys.argv else []


@script(3, {"sources": [{"name": "x"}], "reactors": SOUND})
async def test(cluster, is_control):
    node, numbers, refusals = cluster.nodes[1], [], []

    async def edit(**edit):
        code, answer = await node.ask("/v1/graph", {"edit": edit, "drop_state": ["fickle"]}, 20)
        if code != 200:
            raise RuntimeError(answer)

    for _ in range(10):
        await cluster.write({"source": "x", "value": 0})
        await asyncio.sleep(0.5)
        sink = Sink(node, "signals=*&empty=true")
        await sink.reach(0)
        await edit(reactors=[reactor("fickle", "fickle", ["x"])])
        await cluster.write({"source": "x", "value": 1})
        await asyncio.sleep(0.7)
        numbers += [value for _, value in sink.values("fickle") if isinstance(value, int) and value]
        refusals += [sink.refusal[0]] if sink.refusal else []
        sink.task.cancel()
        await edit(remove=["fickle"])
    return bool(numbers or refusals), "no number and no refusal", (numbers, refusals)
