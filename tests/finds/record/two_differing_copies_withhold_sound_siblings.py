"""guarantees.md: if a reactor can no longer compute a wave, "what depends on that reactor gets `history_gone`". Sinks of
other reactors miss no wave.

PROGRAM is checks/program, whose `odd_one_out` drops a minus sign in a process with the word n0 among its arguments.
`odd` gets -5, and twelve reactors of its kind read another source, which is never negative. All nodes restart, two of them
with `--zone n0` (or --one, --all). The sink of a sibling must go on. It tries six clusters. --control changes no zone.
With --late, the third node is back half a second after the others."""

# Also: --late

from lib import *

SIBLINGS = [reactor(f"sound/{number}", "odd_one_out", ["y"]) for number in range(12)]
GRAPH = {
    "keys": {"m": {"expected": 100, "retain_days": 4}},
    "sources": [{"name": "x"}, {"name": "y"}, {"name": "k", "per": "m"}],
    "reactors": [reactor("odd", "odd_one_out", ["x"]), *SIBLINGS],
}


async def is_refused(turn: int) -> bool:
    with Cluster(sys.argv[1], 3, GRAPH) as cluster:
        cluster.nodes[0].name = "first"
        await cluster.found()
        node, *others = cluster.nodes[turn % 3 :] + cluster.nodes[: turn % 3]
        odd, sound = Sink(node, "signals=odd&empty=true"), Sink(node, "signals=sound/*&empty=true")
        await odd.reach(0)
        await sound.reach(0)
        wave = await cluster.write({"source": "x", "value": -5})
        await odd.reach(wave)
        await sound.reach(wave)
        [it.kill() for it in cluster.nodes]
        for it in [node, *others][
            : 0 if "--control" in sys.argv else 3 if "--all" in sys.argv else 1 if "--one" in sys.argv else 2
        ]:
            it.zone = "n0"
        for it in [node, *others] if "--late" in sys.argv else cluster.nodes:
            if "--late" in sys.argv and it is others[-1]:
                await asyncio.sleep(0.5)
            it.start()
        await cluster.whole()
        if not await sound.reach(await cluster.write({"source": "y", "value": 4})) and not sound.refusal:
            raise RuntimeError("the sink stalled")
        print(
            f"odd got {odd.refusal and odd.refusal[0]}. Expected every wave of sound/*, got {sound.refusal or 'them'}"
        )
        print(
            "  quarantined:",
            [(it["reactor"], it["withheld_through_wave"]) for it in (await node.status())["quarantined"]],
        )
        return bool(sound.refusal)


async def main() -> int:
    return int(any([await is_refused(turn) for turn in range(6)]))


run(main)
