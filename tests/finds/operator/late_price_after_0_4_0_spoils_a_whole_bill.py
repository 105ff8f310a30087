"""0.3.0, then 0.4.0, then this release. A late price for the time before 0.3.0's edit must not make the bill unknown: it is set aside.
The bill reads an `energy`, or with --sum a `sum` of registers. --control leaves out that edit, and the price counts.
"""

# Also: --sum

from lib import *

START = (now_ms() // DAY - 3) * DAY
IS_SUM = "--sum" in sys.argv
USE = (
    [reactor("own", "register", ["m"]), reactor("use", "sum", ["own"])]
    if IS_SUM
    else [reactor("use", "energy", ["m"], gap_ms=DAY)]
)
GRAPH = {
    "sources": [{"name": "m"}, {"name": "spot", "initial": 2}],
    "reactors": [*USE, reactor("bill", "bill", ["spot", "use"])],
}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.3.0"), 1).found(GRAPH)
    at = lambda source, hour, value: reading(source, 0, START + hour * HOUR, value)
    cluster.write("w", 1, at("spot", 0, 2), at("spot", 15, 3))
    cluster.write("w", 2, *(at("m", hour, 1000 + 10 * hour if IS_SUM else 10) for hour in (0, 6, 12, 18)))
    if not control:
        edit(cluster, reactor("other", "max", ["m"]))
    upgrade(cluster, release("0.4.0"))
    cluster.write("w", 3, at("spot", 40, 3))
    os.remove(cluster.root + "/old.wfa")
    upgrade(cluster, program)
    finish(cluster)
    before = cluster.read()["bill"]
    cluster.write("w", 4, at("spot", 3, 5))
    got, expected = (cluster.read()["bill"], set_aside(cluster)), (before + 120 * 3, []) if control else (before, [5])
    return got != expected, expected, got


judged(test)
