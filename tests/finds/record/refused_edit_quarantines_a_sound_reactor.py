"""changes.md: a change "is all or nothing".

PROGRAM is checks/program. An edit would remove a keyed `slow`, but is refused, since it also adds a reactor from a date
whose updates were never kept. Afterwards, one wave takes the reactor 15 s, at 100 ms for each key. It is quarantined for
the sake of that edit. --control makes no edit."""

from lib import *

METERS = 150
GRAPH = {
    "keys": {"meter": {"expected": METERS, "retain_days": 30, "parts": 1}},
    "sources": [{"name": "work"}, {"name": "use", "per": "meter"}, {"name": "other"}],
    "reactors": [reactor("slow", "slow", ["use", "work"], per="meter")],
}


async def main() -> int:
    with Cluster(sys.argv[1], 3, GRAPH) as cluster:
        await cluster.found()
        node = cluster.nodes[1]
        sink = Sink(node, "signals=slow&keys=7&empty=true")
        uses = [{"source": "use", "key": key, "value": 1} for key in range(METERS)]
        await sink.reach(await cluster.write({"source": "other", "value": 1}, *uses))
        if "--control" not in sys.argv:
            edit = {"remove": ["slow"], "reactors": [reactor("new", "total", ["other"])]}
            answer = await node.ask("/v1/graph", {"edit": edit, "drop_state": ["slow"], "from_ms": 0}, 60)
            if answer[0] != 400:
                raise RuntimeError(f"the edit got {answer}")
        if not await sink.reach(await cluster.write({"source": "work", "value": 100}) + 2, 150):
            raise RuntimeError(f"the wave never ended: {sink.refusal}")
        print(f"expected 101, got {(got := sink.values('slow')[-1][1])}")
        return int(got != {"changed": {"7": 101}})


run(main)
