"""docs/operations.md, "Memory", and the 429 itself, say to add nodes when the cluster is out of memory.

Three nodes are filled until writes get 429. Two are added. The old nodes hand over cells, keep their memory and stay exhausted.
`--control` also restarts the old nodes one by one, which shows that five nodes have room for this state.
"""

from lib import *


def test(program, control):
    cluster = Cluster(program, 3, ["memory_bytes=250000000"]).found(Crowd.GRAPH)
    crowd = Crowd(cluster)
    if not until(lambda: not crowd.add(), 40, 0) or "out of memory" not in crowd.answer.get("message", ""):
        raise CannotRun(f"memory did not fill: {crowd.answer}")
    print(crowd.seq * 3000, "meters", crowd.megabytes(), crowd.levels())
    cluster.add().start(), cluster.add().start(), time.sleep(6)
    for node in cluster.nodes[:3] * control:
        node.stop(signal.SIGTERM).start()
        assert run(program, "status", "--wait", "--http", node.http)[0] == 0
    seconds = int(os.environ.get("WAIT_S", 30))
    taken = until(crowd.ping, seconds, 0.3)
    print(crowd.megabytes(), crowd.levels(), "cells:", [len(it["cells"]) for it in cluster.nodes[0].status()["nodes"]])
    return not taken, f"a small write is taken within {seconds} s", crowd.answer


judged(test)
