"""graphs.md: "A new `step_ms` holds for the times after the window's newest update", and an update is in a window while it is less
than `ms` old. A window of a day in one step becomes one of a second. A reading after that edit stays until midnight, if the
window's newest reading came under 0.4.0. --control begins on this release.
"""

from lib import *


def test(program: str, control: bool) -> tuple[bool, object, object]:
    graph = {"sources": [{"name": "a"}], "reactors": [reactor("w", "window", ["a"], ms=DAY, step_ms=DAY)]}
    cluster = Cluster(program if control else release("0.4.0"), 1).found(graph)
    cluster.write("w", 1, reading("a", 0, now_ms(), 1))
    upgrade(cluster, program)
    finish(cluster)
    edit(cluster, reactor("w", "window", ["a"], ms=1000, step_ms=100))
    cluster.write("w", 2, reading("a", 0, now_ms(), 100))
    time.sleep(3)
    got = cluster.read()["w"]
    return got > 1, "0 or 1", got


judged(test)
