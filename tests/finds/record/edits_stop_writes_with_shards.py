"""While a script adds meters one edit after another, a cluster with an ingest shard acknowledges no write at all.

No node or link fails. Every write gets 503 or no answer until the script ends, though some write is promised every 5 s.
Links take 20 ms, and the edits go to the leader.
The control has the same edits and links, and no shard. It imports the lib.py of tests/finds/record.
    edits_stop_writes_with_shards.py PROGRAM [--control]
"""

import asyncio
import collections
import sys

from lib import Cluster, Service, now, run

SECONDS = 20
GRAPH = {
    "sources": [{"name": "x", "merge": "sum"}] + [{"name": f"meter/{n}"} for n in range(100)],
    "reactors": [{"name": "feeder", "kind": "sum", "inputs": ["x"]}],
}


async def main():
    flags = ["--link-delay-ms", "20..20"]
    flags += [] if "--control" in sys.argv else ["--set", "ingest_shards=1"]
    cluster = Cluster(sys.argv[1], 3, GRAPH, flags)
    try:
        await cluster.found()
        service = Service(cluster, signals="feeder")
        await asyncio.sleep(3)
        before, node = sum(map(len, service.acks.values())), await cluster.leader()
        if before < 10:
            return 2
        began, edits = now(), 0
        while now() < began + SECONDS:
            name = f"new/{edits}"
            edit = {"sources": [{"name": name}], "rewire": [{"name": "feeder", "add": [name]}]}
            code, _ = await node.ask("/v1/graph", {"edit": edit}, 10)
            edits += code == 200
        ended, health = now(), (await node.status()).get("health")
        await asyncio.sleep(1)
        service.stop()
        acks = sum(began < at < ended for its in service.acks.values() for at, _ in its)
        refusals = collections.Counter(it[1:] for its in service.refusals.values() for it in its if it[0] > began)
        wait = service.longest_without_write(began, ended)
        print(
            f"{before} writes in the 3 s before. In {SECONDS} s of {edits} edits: {acks} writes, none for {wait:.1f} s"
        )
        print(f"health: {health}; refusals: {dict(refusals)}")
        return 1 if wait > 5 else 0
    finally:
        cluster.close()


run(main)
