"""After the upgrade from 0.1.0, a cluster whose meters are numbered in a row and have equal values gives no outputs.

Usage: upgrade_hangs_on_equal_values.py PROGRAM [--control]. Uses operator/lib.py. Needs the program of 0.1.0 in WAVEFRONT_0_1_0.
The control has random values.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meters", "merge": "sum_by_key"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meters"]}],
}
METERS = 200_000


def test(program, control):
    cluster, total = Cluster(release("0.1.0"), 3).found(GRAPH), 0
    for seq, first in enumerate(range(0, METERS, 10_000), 1):
        updates = [
            {"source": "meters", "key": key, "value": random.randrange(1000) if control else 1}
            for key in range(first, first + 10_000)
        ]
        cluster.write("gw", seq, *updates)
        total += sum(update["value"] for update in updates)
    if cluster.read("used")["used"] != total or cluster.command("backup", cluster.root + "/old.wfa")[0]:
        raise CannotRun("the old program failed")
    cluster.stop()
    time.sleep(1.2)
    started = time.time()
    for node in cluster.nodes:
        node.program = program
        node.start()
    if not cluster.wait(30):
        return f"not ready after 30 s: it waits for {cluster.nodes[0].status().get('waiting_for')}\n{cluster.nodes[0].log(5)}"
    ready = time.time()
    cluster.write("gw", seq + 1, {"source": "meters", "key": 1, "value": 5})
    got = cluster.read("used")["used"]
    print(f"ready after {ready - started:.1f} s, and the first write showed {time.time() - ready:.1f} s later")
    if got != total + 5 or time.time() - ready > 5:
        return f"expected {total + 5} at once, got {got}"


main(test)
