"""A node's whole resident memory is charged to its cells' small states, so a drain is refused though the others have room.

Three nodes with ample memory. After the refusal the node is stopped, and the other two run every cell, still with ample memory.
The control has a higher limit.
"""

from lib import *


def test(program, control):
    cluster = Cluster(program, 3, [f"memory_bytes={400 if control else 300}000000"]).found(Crowd.GRAPH)
    crowd = Crowd(cluster)
    while crowd.seq < int(os.environ.get("BATCHES", 72)):
        if crowd.add(15):
            continue
        # Busy cores leave more memory resident, so the nodes may be full before that many.
        if "memory" not in crowd.answer.get("message", ""):
            raise CannotRun(crowd.answer)
        break
    time.sleep(10)
    print("before:", crowd.megabytes(), crowd.levels())
    code, said = cluster.command("drain", "n2")
    cluster.nodes[2].stop()
    cells = lambda: [len(it["cells"]) for it in cluster.must("GET", "/v1/status")["nodes"]]
    fit = code and until(lambda: cells()[:2] == [13, 13], 30)
    time.sleep(5)
    print(said, "\nafter:", crowd.megabytes(), crowd.levels(), cells())
    return fit and set(crowd.levels()) == {"ample"}, "a drain", said


judged(test)
