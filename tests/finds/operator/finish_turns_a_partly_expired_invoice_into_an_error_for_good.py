"""0.4.0 has rightly issued November, which is before the meter's first plan. The upgrade is finished when half of that month
has expired. Sending "no plan" (-1) does not bring the amount back. --control keeps the readings for longer. Needs faketime.
"""

import glob

from lib import *

LINES = [{"name": "energy", "of": "used", "price": 10}, {"name": "green", "of": "used", "plans": [1], "price": 1}]
GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 400 if "--control" in sys.argv else 60}},
    "sources": [{"name": n, "per": "meter"} for n in ("dial", "plan_of")],
    "reactors": [
        reactor("used", "register", ["dial"], "meter"),
        reactor(
            "monthly",
            "invoice",
            ["used", "dial", "plan_of"],
            "meter",
            zone="UTC",
            period="month",
            meter="dial",
            plan="plan_of",
            lines=LINES,
        ),
    ],
}


def start_at(cluster: Cluster, at_ms: int, *flags: str) -> None:
    clock = {
        "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        "FAKETIME": f"{(at_ms - now_ms()) // 1000:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    cluster.nodes[0].stop().start(*flags, env=clock)
    if not cluster.wait():
        raise CannotRun(cluster.nodes[0].log())


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.4.0"), 1)
    dials = [reading("dial", 7, NOVEMBER + n * HOUR, 1000 + 10 * n) for n in range(1800)]
    start_at(cluster, DECEMBER + DAY, "--found", "--nodes", "1", "--graph", cluster.file("graph.json", GRAPH))
    cluster.write("w", 1, reading("plan_of", 7, DECEMBER, 1), *dials[:721])
    start_at(cluster, NOVEMBER + 75 * DAY + 5 * HOUR)
    cluster.write("w", 2, *dials[721:])
    before = november(cluster, 7)["amount"]
    cluster.program = cluster.nodes[0].program = program
    start_at(cluster, NOVEMBER + 75 * DAY + 6 * HOUR)
    finish(cluster)
    start_at(cluster, NOVEMBER + 77 * DAY + 5 * HOUR)
    cluster.write("w", 3, *(reading("plan_of", 7, NOVEMBER + day * DAY, -1) for day in range(30)))
    return (got := november(cluster, 7)["amount"]) != before, before, got


judged(test)
