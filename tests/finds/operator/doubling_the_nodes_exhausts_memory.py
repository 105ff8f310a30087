"""A joiner takes a share of the work, and some write is acknowledged every 5 s.

Three healthy nodes use about three quarters of their memory. Three more join, so the graph is cut again without regard to memory.
The old nodes then pass their limit, where a container would kill them, and all writes get 429. `--control` adds only two.
"""

from lib import *

LIMIT = int(os.environ.get("LIMIT_MB", 400))


def test(program, control):
    cluster = Cluster(program, 3, [f"memory_bytes={LIMIT}000000"]).found(Crowd.GRAPH)
    crowd = Crowd(cluster)
    while crowd.seq < int(os.environ.get("BATCHES", 105)):
        if not crowd.add(15):
            raise CannotRun(crowd.answer)
    time.sleep(3)
    if not until(lambda: crowd.levels() == ["ample"] * 3 and crowd.ping(), 8) and not crowd.ping():
        raise CannotRun(f"memory is short already: {crowd.megabytes()}")
    print("before:", crowd.megabytes(), crowd.levels())
    for _ in range(2 if control else 3):
        cluster.add().start()
    peak, pause, taken, end = [0] * 6, 0, time.time(), time.time() + int(os.environ.get("WAIT_S", 20))
    while time.time() < end:
        peak, pause = list(map(max, peak, crowd.megabytes())), max(pause, time.time() - taken)
        taken = time.time() if crowd.ping() else taken
        time.sleep(0.1)
    print(
        "after:",
        crowd.megabytes(),
        crowd.levels(),
        "state:",
        [it.status()["usage"]["state_bytes"] // 10**6 for it in cluster.nodes],
    )
    return pause > 5 or max(peak) > LIMIT, f"at most {LIMIT} MB and 5 s without a write", f"{peak} MB and {pause:.1f} s"


judged(test)
