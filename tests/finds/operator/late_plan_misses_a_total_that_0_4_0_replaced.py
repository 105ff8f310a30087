"""A late reading gives the same result as a timely one, or an error. 0.4.0 makes `used` a `total` in place of a `register`.
After `upgrade finish`, a late plan moves nothing. --control sends the edit after the upgrade, which refuses it.
"""

from lib import *

LINES = [
    {"name": "plan 0", "of": "used", "plans": [0], "price": 30},
    {"name": "plan 1", "of": "used", "plans": [1], "price": 10},
    {"name": "demand", "of": "used", "highest": 1, "interval": "day", "price": 20},
]
GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 7300}},
    "sources": [{"name": name, "per": "meter"} for name in ("dial", "volume", "plan_of")],
    "reactors": [
        reactor("used", "register", ["dial"], "meter"),
        reactor(
            "monthly", "invoice", ["used", "plan_of"], "meter", zone="UTC", period="month", plan="plan_of", lines=LINES
        ),
    ],
}


REPLACE = {"edit": {"reactors": [reactor("used", "total", ["volume"], "meter")]}, "drop_state": ["used"]}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.4.0"), 1).found(GRAPH)
    cluster.write(
        "w",
        1,
        reading("plan_of", 7, NOVEMBER, 0),
        reading("dial", 7, NOVEMBER, 100_000),
        reading("dial", 7, DECEMBER, 130_000),
    )
    assert control or cluster.ask("POST", "/v1/graph", REPLACE)[0] == 200
    upgrade(cluster, program)
    finish(cluster)
    if control:
        status, answer = cluster.ask("POST", "/v1/graph", REPLACE)
        assert status == 400 and 'late readings would not reach "monthly"' in answer["message"], answer
    cluster.write("w", 2, reading("plan_of", 7, NOVEMBER + 10 * DAY, 1))
    row = november(cluster, 7)
    if "lines" in row:
        return row["lines"]["plan 1"]["quantity"] != 20_000, "20,000 on plan 1", row
    return control or "forgotten" not in row["amount"]["error"], "20,000 on plan 1, unless the total is forgotten", row


judged(test)
