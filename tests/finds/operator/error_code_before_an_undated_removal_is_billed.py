"""On 0.4.0 a meter with sound readings is retired by an undated -1. After `upgrade finish`, its last readings come late,
and end with 99,999,999. That is billed, and the month is complete. In --control the removal has the present as its date.
With --fresh the cluster begins on the new program.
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
    is_fresh = "--fresh" in sys.argv
    cluster = Cluster(program if is_fresh else release("0.4.0"), 1).found(GRAPH)
    dials = [reading("dial", 7, NOVEMBER + n * HOUR, dial) for n, dial in enumerate([100, 110, 120, 130, 99_999_999])]
    cluster.write("w", 1, *dials[:3])
    cluster.write("w", 2, {"source": "dial", "key": 7, "value": -1} | ({"at_ms": now_ms()} if control else {}))
    if not is_fresh:
        upgrade(cluster, program)
        finish(cluster)
    cluster.write("w", 3, *dials[3:])
    statement = november(cluster, 7)
    return (got := (statement["amount"], statement["complete"])) != (30, False), (30, False), got


judged(test)
