"""guarantees.md: "A sink sees a value of your reactors only once two of their copies have agreed on it", and past reads
and explanations "agree with what happened".

PROGRAM is checks/program. A keyed reactor gives -5 on all three of its runners, and would give 5 on n0, which is none of
them. A sink that was away since before the last edit resumes on n0, and gets 5. With --read or --explain, n0 is asked
about that wave in those ways. --control asks another node, which must give -5.
n0 may answer `history_gone`, except with --served, which reads too: other nodes could serve that wave."""

# Also: --read
# Also: --explain
# Also: --served

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 1000, "retain_days": 30}},
    "sources": [{"name": "x", "per": "meter"}],
    "reactors": [reactor("odd", "odd_one_out", ["x"], per="meter")],
}


async def main() -> int:
    program, is_control = sys.argv[1], "--control" in sys.argv
    with Cluster(program, 6, GRAPH) as cluster:
        await cluster.found()
        asked, node = cluster.nodes[is_control], cluster.nodes[1]
        live = Sink(node, "signals=odd&empty=true")
        for key in range(20):
            first = await cluster.write({"source": "x", "key": key, "value": 1})
            await node.ask("/v1/graph", {"edit": {"sources": [{"name": f"unrelated/{key}"}]}}, 60)
            known = (await node.status()).get("quarantined")
            await live.reach((wave := await cluster.write({"source": "x", "key": key, "value": -5})) + 3)
            if (await node.status()).get("quarantined") == known and wave in dict(live.values("odd")):
                break
        else:
            raise RuntimeError("n0 runs every key")
        if "--read" in sys.argv or "--served" in sys.argv:
            code, body = await asked.ask(f"/v1/read?signals=odd&keys={key}&wave={wave}", timeout=20)
            got = body["values"]["odd"]["keys"][str(key)] if code == 200 else code
        elif "--explain" in sys.argv:
            code, body = await asked.ask(f"/v1/explain?signal=odd&key={key}&wave={wave}", timeout=20)
            got = body["signals"][0]["value"] if code == 200 else code
        else:
            again = Sink(asked, "signals=odd&empty=true", first)
            await again.reach(wave)
            got = again.refusal or dict(again.values("odd"))[wave]["changed"][str(key)]
        print(f"the live sink got -5 in wave {wave}, and {asked} now gives {got}")
        return int(got != -5 and (is_control or "--served" in sys.argv or got != 410))


run(main)
