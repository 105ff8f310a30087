"""With a majority up, some write is acknowledged every 5 s, and a rolling restart lets writers go on.

Three healthy nodes with ample memory. One is stopped for 18 s. The other two take its cells, whether or not those fit.
`--control` stops none.
"""

from lib import *

LIMIT = int(os.environ.get("LIMIT_MB", 400))


def test(program, control):
    cluster = Cluster(program, 3, [f"memory_bytes={LIMIT}000000"]).found(Crowd.GRAPH)
    crowd = Crowd(cluster)
    while crowd.seq < int(os.environ.get("BATCHES", 120)):
        if not crowd.add(15):
            raise CannotRun(crowd.answer)
    time.sleep(3)
    if not until(lambda: crowd.levels() == ["ample"] * 3 and crowd.ping(), 8) and not crowd.ping():
        raise CannotRun(f"memory is short already: {crowd.megabytes()}")
    print("before:", crowd.megabytes(), crowd.levels())
    pause, taken = 0, time.time()
    for step, seconds in (
        (lambda: cluster.nodes[2].stop(signal.SIGTERM), 18),
        (cluster.nodes[2].start, int(os.environ.get("WAIT_S", 12))),
    ):
        control or step()
        end = time.time() + seconds
        while time.time() < end:
            pause, taken = max(pause, time.time() - taken), time.time() if crowd.ping() else taken
            time.sleep(0.1)
        print(
            crowd.megabytes(), crowd.levels(), "cells:", [len(it["cells"]) for it in cluster.nodes[0].status()["nodes"]]
        )
    return pause > 5, "at most 5 s without a write", f"{pause:.1f} s, and in the end {crowd.answer}"


judged(test)
