"""operations.md: the cluster "is sure [that no client has seen the wave] if at most one of the reactor's nodes is gone after
a time-out", and then withholds nothing. guarantees.md: the delay of a hang "is `reactor_timeout_ms` (1 s), or up to four
times that".

PROGRAM is reactors.rs. The leader of five nodes restarts, and all are ready replicas again. Then three keys of a reactor hang,
and one node is killed. The sink waits 11 s, and gets `history_gone`. --control leaves out the earlier restart."""

import sys
from contextlib import closing

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 10_000, "retain_days": 30}},
    "sources": [{"name": "k", "per": "meter"}, {"name": "x"}],
    "reactors": [{"name": "bad", "kind": "unruly", "per": "meter", "inputs": ["k"], "params": {"salt": 0}}],
}


async def write(node: Node, seq: int, source: str) -> None:
    updates = [{"source": source, "key": key, "value": 1} for key in range(3)]
    code, body = await node.ask("/v1/write", {"writer": "w", "seq": seq, "updates": updates}, 10)
    if code != 200:
        raise RuntimeError(f"a write got {code} {body}")


async def main() -> int:
    program, is_control = sys.argv[1], "--control" in sys.argv[2:]
    with closing(Cluster(program, 5, GRAPH)) as cluster:
        await cluster.found()
        for seq in range(1, 16):
            await write(cluster.nodes[1], seq, "x")
        if not is_control:
            cluster.nodes[0].kill()
            await asyncio.sleep(1.5)
            cluster.nodes[0].start()
        if cause := await cluster.whole():
            raise RuntimeError(cause)
        leader = await cluster.leader()
        await write(leader, 16, "x")
        await leader.ask("/v1/read?signals=bad")
        await write(leader, 17, "k")
        [it for it in cluster.nodes if it is not leader][-1].kill()
        began = now()
        while len(found := (await leader.status()).get("quarantined", [])) < 3 and now() < began + 60:
            await asyncio.sleep(0.05)
        waited, withheld = now() - began, [it["from_wave"] for it in found if it["withheld_through_wave"]]
        print(f"expected three quarantines within 6 s and no withheld wave, got {waited:.1f} s and {withheld}")
        return int(waited > 6 or bool(withheld))


run(main)
