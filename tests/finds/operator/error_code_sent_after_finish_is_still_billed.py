"""After `upgrade finish`, a new meter's history comes, with 99,999,999 before its removal. That is billed, because another
meter had a newer reading at the upgrade. --control leaves that reading out.
"""

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 7300, "parts": 1}},
    "sources": [{"name": "dial", "per": "meter"}],
    "reactors": [
        reactor("used", "register", ["dial"], "meter", no_meter=-1),
        reactor(
            "monthly",
            "invoice",
            ["used", "dial"],
            "meter",
            zone="UTC",
            period="month",
            meter="dial",
            lines=[{"name": "energy", "of": "used", "price": 1}],
        ),
    ],
}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.4.0"), 1).found(GRAPH)
    if not control:
        cluster.write("other", 1, reading("dial", 1, now_ms() - HOUR, 5))
    upgrade(cluster, program)
    finish(cluster)
    dials = enumerate([100, 110, 120, 130, 99_999_999, -1])
    cluster.write("w", 1, *(reading("dial", 7, NOVEMBER + n * HOUR, dial) for n, dial in dials))
    return (got := november(cluster, 7)["amount"]) != 30, 30, got


judged(test)
