"""0.3.0, then 0.4.0, then this release, with a plain bill of a register. No late price for the time before 0.3.0's edit
may make the bill unknown: both are set aside. --control leaves out that edit, and they count.
"""

from lib import *

START = (now_ms() // DAY - 3) * DAY
GRAPH = {
    "sources": [{"name": "m"}, {"name": "spot", "initial": 2}],
    "reactors": [reactor("use", "register", ["m"]), reactor("bill", "bill", ["spot", "use"])],
}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.3.0"), 1).found(GRAPH)
    at = lambda source, hour, value: reading(source, 0, START + hour * HOUR, value)
    cluster.write("w", 1, at("spot", 0, 2), at("spot", 15, 3))
    cluster.write("w", 2, *(at("m", hour, 1000 + 10 * hour) for hour in (0, 6, 12, 18)))
    if not control:
        edit(cluster, reactor("other", "max", ["m"]))
    upgrade(cluster, release("0.4.0"))
    cluster.write("w", 3, at("spot", 40, 3))
    os.remove(cluster.root + "/old.wfa")
    upgrade(cluster, program)
    finish(cluster)
    cluster.write("w", 4, at("spot", 10, 4))
    before = cluster.read()["bill"]
    cluster.write("w", 5, at("spot", 3, 5))
    got, expected = (cluster.read()["bill"], set_aside(cluster)), (before + 70 * 3, []) if control else (before, [4, 5])
    return got != expected, expected, got


judged(test)
