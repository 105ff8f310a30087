"""A meter's plan and its first reading have the same time, 10:07. So no use is from before the first plan, yet the month
is an error. --control moves in at 10:00.
"""

from lib import *

LINES = [{"name": "energy", "of": "used", "plans": [1], "price": 10}, {"name": "day", "each": "day", "price": 5}]
GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 7300}},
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


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster, at = Cluster(program, 1).found(GRAPH), NOVEMBER + 4 * DAY + 10 * HOUR + (0 if control else 7 * 60_000)
    cluster.write(
        "w", 1, reading("plan_of", 7, at, 1), reading("dial", 7, at, 100_000), reading("dial", 7, DECEMBER, 130_000)
    )
    return "lines" not in (row := november(cluster, 7)), "a statement", row


judged(test)
