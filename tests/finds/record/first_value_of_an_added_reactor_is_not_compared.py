"""guarantees.md: "A sink sees a value of your reactors only once two of their copies have agreed on it". reactors.md: if
one copy's output differs, "Clients get the output of the other two"; if all differ, "Clients get none of them".

PROGRAM is checks/program. `odd_one_out` drops a minus sign on n0, and `fickle` multiplies by the process id. An edit
adds both while x is -5. The leader, n0, alone runs their start, so a sink gets its values and a false alarm, and
nothing is quarantined. --control writes x after the edit."""

from lib import *


@script(3, {"sources": [{"name": "x"}]})
async def test(cluster, is_control):
    node = cluster.nodes[1]
    if await cluster.leader() is not cluster.nodes[0]:
        raise RuntimeError("n0 does not lead")
    sink = Sink(node, "signals=*&empty=true")
    await sink.reach(0)
    await cluster.write({"source": "x", "value": 0 if is_control else -5})
    added = [reactor("odd", "odd_one_out", ["x"]), reactor("alarm", "threshold", ["odd"], on_above=1, off_below=1)]
    added.append(reactor("fickle", "fickle", ["x"]))
    code, answer = await node.ask("/v1/graph", {"edit": {"reactors": added}}, 20)
    if code not in (200, 400):
        raise RuntimeError(answer)
    if is_control:
        await asyncio.sleep(1)
        await cluster.write({"source": "x", "value": -5})
    await asyncio.sleep(3)
    print("quarantined:", [it["reactor"] for it in (await node.status())["quarantined"]])
    got = {name: [value for _, value in sink.values(name)] for name in ("odd", "alarm", "fickle")}
    is_wrong = 5 in got["odd"] or True in got["alarm"] or any(isinstance(it, int) and it for it in got["fickle"])
    return is_wrong, "no odd 5, no alarm and no number of fickle but 0", got
