#!/usr/bin/env python3
"""A node deletes a sound refill as a duplicate of segments whose blobs are gone, and stays a replica. A named sink loses history.

Three nodes with an ingest shard. Two of them in turn lose an old segment, are refilled, restart, and then lose a recent
segment that has no batch. The third then loses its disk. Each fault comes only once all are replicas with no missing history.
In the control the two do not restart. With --refill their second loss is of the refill itself.
"""

# Also: --refill
from lib import *

GRAPH = {"sources": [{"name": "acc", "merge": "sum"}], "reactors": [{"name": "t", "kind": "total", "inputs": ["acc"]}]}


def test(control: bool) -> "str | None":
    c, totals, total = Cluster(3, ["segment_bytes=50000", "ingest_shards=1"], GRAPH), {}, 0

    def checkpoint() -> None:
        backup = [c.program, "backup", f"{c.dir}/b{now()}", "--http", f"127.0.0.1:{c.ports[0][1]}"]
        subprocess.run(backup, capture_output=True, check=True)

    def pass_waves(count: int) -> None:
        for _ in range(count):
            c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": last})

    def settle() -> None:
        for _ in range(2):
            sleep(1.5)
            for _ in range(100):
                if c.whole(30) is not None and not any(c.status(i).get("missing_history") for i in c.members):
                    break
                sleep(0.2)
            else:
                raise CannotRun("no refill")
            checkpoint()
        sleep(1)

    def lose(i: int, *paths: str) -> None:
        before = set(c.segments(i))
        for path in paths:
            os.remove(path)
        settle()
        gone, new = (
            [int(it[-14:-8]) for it in sorted(its)]
            for its in (before - set(c.segments(i)), set(c.segments(i)) - before)
        )
        log(f"n{i} lost {path[-14:]}. Gone: {gone}. New: {new}. can_lose:", c.status(i)["can_lose"])

    last = c.write("first", 1, [{"source": "acc", "value": 0}])["wave"]
    c.commit("billing", last)
    for seq in range(1, 21):
        updates = [{"source": "acc", "value": random.getrandbits(36)} for _ in range(15000)]
        total += sum(it["value"] for it in updates)
        totals[c.write("w", seq, updates)["wave"]] = total
        pass_waves(80)
        if seq % 4 == 0:
            checkpoint()
    for seq in 21, 22:
        totals[c.write("w", seq, updates)["wave"]] = (total := total + sum(it["value"] for it in updates))
        pass_waves(600)
        checkpoint()
    settle()
    leader = c.leader()
    others = [i for i in c.members if i != leader]
    for i in others:
        before = c.segments(i)
        lose(i, before[6])
        refill = sorted(set(c.segments(i)) - set(before))[:-1]
        if not control:
            c.kill(i)
            c.start(i)
            settle()
        lose(i, *(refill if "--refill" in sys.argv else before[-1:]))
    c.kill(leader)
    c.wipe(leader)
    c.start(leader)
    log("the emptied node is a replica after", c.whole(20))
    began, got = now(), {}
    while now() - began < 30 and last < max(totals):
        for code, frame in c.frames(leader, f"signals=t&empty=true&sink=billing&after={last}", 8):
            if code == 410:
                c.show()
                return f"expected: the named sink goes on after wave {last}. Got: {code} {frame}"
            got.update((frame["wave"], it) for it in frame.get("values", {}).values())
            if (last := frame.get("wave", last)) >= max(totals):
                break
    return got != totals and (c.show() or f"expected {len(totals)} right frames. Got {len(got)}, through wave {last}")


main(test)
