"""Of seven equal disks, two fill with whole copies of what a named sink is owed before writes stop. Those are no replicas.

It takes an ingest shard, and no fault. With `--no-shard` it is the five keepers of 11. The control has no named sink.
"""

import random
import sys

from lib import CannotRun, Cluster, log, main, now, own_mounts, sleep, small_disk


def test(is_control: bool) -> str | None:
    own_mounts()
    nodes, shards = (11, 0) if "--no-shard" in sys.argv else (7, 1)
    c = Cluster(
        nodes, [f"ingest_shards={shards}"], {"sources": [{"name": "fill"}], "reactors": []}, small_disk(20 << 20)
    )
    updates = [{"source": "fill", "value": random.getrandbits(62)} for _ in range(4000)]
    first = {"wave": c.status(0)["saved_wave"]}
    if not is_control and c.request(0, "POST", "/v1/sinks/slow/commit", first)[0] != 200:
        raise CannotRun("the sink could not commit")
    seq, saved = 1, now()
    while seq < 2500 and now() - saved < 4:
        if c.write("f", seq, updates, 2):
            seq, saved = seq + 1, now()
        sleep(0.01)
    log(seq, "batches, MB:", [c.used(i) >> 20 for i in c.members])
    full = [i for i in c.members if "disk_failed" in c.tail(i, 1 << 30)]
    return f"expected writes to stop before any disk is full, got the full disks {full}" if full else None


if __name__ == "__main__":
    main(test)
