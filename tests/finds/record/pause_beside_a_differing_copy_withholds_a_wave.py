"""reactors.md: if one copy's output differs and one of the other two is away, the reactor "is quarantined from that wave
on". No wave is withheld.

PROGRAM is checks/program, whose `odd_one_out` drops a minus sign on n0. Another node is paused, -5 is written, and the
node resumes. That is tried with pauses of several lengths, each with a new reactor. --control writes 5."""

from lib import *

PAUSES = [0.2, 0.35, 0.5, 0.55, 0.6, 0.65, 0.7, 0.8, 1.0, 1.5]


@script(3, {"sources": [{"name": "x"}], "reactors": []})
async def test(cluster: Cluster, is_control: bool) -> tuple[bool, str, object]:
    node, paused = cluster.nodes[1:]
    for number, seconds in enumerate(PAUSES):
        name = f"odd/{number}"
        await cluster.write({"source": "x", "value": 1})
        answer = await node.ask("/v1/graph", {"edit": {"reactors": [reactor(name, "odd_one_out", ["x"])]}}, 60)
        sink = Sink(node, f"signals={name}&empty=true")
        if answer[0] != 200 or await cluster.whole() or not await sink.reach(0):
            raise RuntimeError(f"the reactor did not start: {answer}")
        paused.pause()
        write = asyncio.create_task(cluster.write({"source": "x", "value": 5 if is_control else -5}))
        await asyncio.sleep(seconds)
        paused.resume()
        if not await sink.reach(await write + 5):
            return True, "every wave", f"{sink.refusal} after a pause of {seconds} s"
        sink.task.cancel()
    return False, "every wave", "every wave"
