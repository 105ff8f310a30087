"""0.3.0 gives a bill another price, and 0.4.0 makes an unrelated edit.
A correction of the bill's former price must not miss it silently: it is set aside. --control leaves 0.4.0's edit out.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "spot"}, {"name": "meter"}],
    "reactors": [
        reactor("fixed", "tariff", [], zone="UTC", price=7),
        reactor("bill", "bill", ["spot", "meter"]),
    ],
}


def test(program: str, control: bool) -> str | None:
    at_ms = now_ms() - 7_200_000
    cluster = Cluster(release("0.3.0"), 3).found(GRAPH)
    cluster.write("w", 1, {"source": "spot", "value": 2, "at_ms": at_ms})
    cluster.write("w", 2, {"source": "meter", "value": 10, "at_ms": at_ms + 1})
    edit(cluster, reactor("bill", "bill", ["fixed", "meter"]))
    cluster.write("w", 3, {"source": "meter", "value": 100, "at_ms": now_ms()})
    upgrade(cluster, release("0.4.0"))
    if not control:
        edit(cluster, reactor("unrelated", "total", ["meter"]))
    os.remove(cluster.root + "/old.wfa")
    upgrade(cluster, program)
    finish(cluster)
    cluster.write("w", 4, {"source": "spot", "value": 3, "at_ms": at_ms})
    return differences({"bill": 720, "listed": [3]}, corrected=cluster.read("bill") | {"listed": set_aside(cluster)})


main(test)
