"""guarantees.md: "A wave that a client may have seen never changes. If a reactor can no longer compute it, what
depends on that reactor gets `history_gone`."

PROGRAM is checks/program. Its `odd_one_out` drops a minus sign in a process that has the word n0 among its arguments.
No node has it at first, and a sink gets -5. All restart with `--zone n0`, and the wave is read again.
--control restarts them as they were."""

from lib import *

GRAPH = {"sources": [{"name": "x"}], "reactors": [{"name": "odd", "kind": "odd_one_out", "inputs": ["x"]}]}


async def main():
    program, is_control = sys.argv[1], "--control" in sys.argv
    with Cluster(program, 3, GRAPH) as cluster:
        cluster.nodes[0].name = "first"
        await cluster.found()
        node = cluster.nodes[1]
        live = Sink(node, "signals=odd&empty=true")
        await live.reach(0)
        await live.reach(wave := await cluster.write({"source": "x", "value": -5}))
        [it.kill() for it in cluster.nodes]
        if (wave, -5) not in live.values("odd"):
            raise RuntimeError("the sink did not get the value")
        for it in cluster.nodes:
            it.zone = it.zone if is_control else "n0"
            it.start()
        await cluster.whole()
        again = Sink(node, "signals=odd&empty=true", wave - 1)
        await again.reach(wave)
        got = dict(again.values("odd")).get(wave)
        print("quarantined:", (await node.status()).get("quarantined"))
        is_refused = again.refusal and again.refusal[0] == 410
        print(f"expected -5 again in wave {wave}, or history_gone, got {again.refusal or got}")
        return int(got != -5 and not is_refused)


run(main)
