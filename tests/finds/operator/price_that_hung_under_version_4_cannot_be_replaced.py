"""A price of the user's kind hangs for an earlier time under version 4. After `upgrade finish` the next reading makes the bill
unknown, the status lists nothing, and the changelog's remedy turns the issued periods into errors.
Needs tests/finds/programs/src/bin/reactors.rs. --control finishes the upgrade before the hang.
"""

# Also: --at-once

from lib import *

GRAPH = {
    "keys": {"meter": {"expected": 10, "retain_days": 7300}},
    "sources": [{"name": "dial", "per": "meter"}, {"name": "spot", "initial": 3}],
    "reactors": [reactor("used", "register", ["dial"], "meter")],
}
REMEDY = [reactor("sound", "sum", ["spot"]), reactor("bill", "bill", ["sound", "used"], "meter")]


def spot(hour: int, value: int) -> dict:
    return reading("spot", 0, NOVEMBER + hour * HOUR, value)


def dial(hour: int) -> dict:
    return reading("dial", 7, NOVEMBER + hour * HOUR, 100_000 + 10 * hour)


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(os.environ["WAVEFRONT_0_4_0"], 1).found(GRAPH)
    upgrade(cluster, program)
    edit(cluster, reactor("price", "rounded", ["spot"]), reactor("bill", "bill", ["price", "used"], "meter"))
    if control:
        finish(cluster)
    cluster.write("w", 1, spot(0, 5), *map(dial, range(0, 73, 6)))
    cluster.write("w", 2, spot(40, -1), spot(41, 9))
    print(cluster.read("bill"))
    finish(cluster)
    if "--at-once" not in sys.argv:
        cluster.write("w", 3, dial(96))
    print(cluster.read("bill"))
    listed = [it["reactor"] for it in until(lambda: cluster.nodes[0].status()["quarantined"], 3) or []]
    assert cluster.ask("POST", "/v1/graph", {"edit": {"reactors": REMEDY}, "from_ms": NOVEMBER})[0] == 200
    cluster.write("w2", 1, dial(96))
    expected, got = (["price"], 400 * 5 - 10 + 550 * 9), (listed, cluster.read("bill")["bill"]["keys"]["7"])
    return got != expected, expected, got


judged(test)
