"""The explanation of a key leads to its cause, through prices, lookups and groups."""

import time
from pathlib import Path
from typing import Any

from cluster import Node, cluster
from test_keys import HOUR_MS, by_meter, reading, send

GRAPH = {
    "keys": {space: {"expected": 200, "retain_days": 40} for space in ["meter", "zone"]},
    "sources": [
        *({"name": name, "per": "meter"} for name in ["dial", "load", "zone_of"]),
        {"name": "zone/spot", "per": "zone"},
        {"name": "spot", "initial": 1},
    ],
    "reactors": [
        {"name": "retail", "kind": "linear", "inputs": ["spot"], "params": {"weights": [2]}},
        {"name": "zone/load", "kind": "group_sum", "per": "zone", "inputs": ["zone_of", "load"]},
        by_meter("zoned", "lookup", "zone_of", "zone/spot"),
        by_meter("planned", "lookup", "zone_of", "retail"),
        *(by_meter(f"bill/{price}", "bill", price, "dial") for price in ["zoned", "planned", "retail"]),
    ],
}


def writes_behind(node: Node, name: str, key: int) -> list[tuple[Any, ...]]:
    accounts = node.settled(f"/v1/explain?signal={name}&key={key}")[1]["signals"]
    return [(it["name"], update["writer"], update["key"]) for it in accounts for update in it["updates"]]


def test_a_bill_leads_to_an_old_price_and_a_group_to_its_own_keys(tmp_path: Path) -> None:
    start_ms = int(time.time() * 1000) - 2 * HOUR_MS

    def prices(value: int, at_ms: int) -> list[dict[str, object]]:
        return [reading(key, value, at_ms, name) for name, key in [("spot", 0), ("zone/spot", 0), ("zone/spot", 1)]]

    with cluster(tmp_path, 1, GRAPH) as [node]:
        send(node, "map", [reading(key, int(key == 199), start_ms, "zone_of") for key in range(200)])
        for at_ms in [start_ms, start_ms + HOUR_MS]:
            send(node, f"at-{at_ms}", [*prices(10, at_ms), reading(7, 5, at_ms)])
        send(node, "market", prices(90, start_ms))
        for price, source in [("zoned", "zone/spot"), ("planned", "spot"), ("retail", "spot")]:
            assert writes_behind(node, f"bill/{price}", 7) == [(source, "market", 0)]
        send(node, "meters", [{"source": "load", "key": key, "value": 1} for key in range(200)])
        assert writes_behind(node, "zone/load", 1) == [("load", "meters", 199)]


def test_a_group_lists_the_late_amount_of_a_former_member(tmp_path: Path) -> None:
    start_ms = int(time.time() * 1000) - 3 * HOUR_MS
    graph = {
        "keys": GRAPH["keys"],
        "sources": [{"name": "zone_of", "per": "meter"}, {"name": "used", "per": "meter", "merge": "sum"}],
        "reactors": [
            by_meter("total", "total", "used"),
            {"name": "zone/used", "kind": "group_sum", "per": "zone", "inputs": ["zone_of", "total"]},
        ],
    }
    with cluster(tmp_path, 1, graph) as [node]:
        send(node, "map", [reading(key, zone, start_ms, "zone_of") for key, zone in [(1, 1), (2, 1), (3, 2)]])
        send(node, "move", [reading(2, 2, start_ms + 2 * HOUR_MS, "zone_of")])
        send(node, "late", [reading(key, 5, start_ms + HOUR_MS, "used") for key in [1, 2, 3]])
        assert sorted(writes_behind(node, "zone/used", 1)) == [("used", "late", 1), ("used", "late", 2)]


def test_a_group_lists_the_correction_that_takes_a_former_member_out_of_it(tmp_path: Path) -> None:
    start_ms = int(time.time() * 1000) - 3 * HOUR_MS
    graph = {
        "keys": GRAPH["keys"],
        "sources": [{"name": "zone_of", "per": "meter"}, {"name": "used", "per": "meter", "merge": "sum"}],
        "reactors": [{"name": "zone/used", "kind": "group_sum", "per": "zone", "inputs": ["zone_of", "used"]}],
    }
    with cluster(tmp_path, 1, graph) as [node]:
        moves = [(1, 1, start_ms), (1, 2, start_ms + HOUR_MS), (2, 2, start_ms), (3, 1, start_ms)]
        send(node, "map", [*(reading(*move, "zone_of") for move in moves), reading(1, 5, start_ms + 1, "used")])
        send(node, "mend", [*(reading(key, 3, start_ms, "zone_of") for key in [1, 2]), reading(3, 1, start_ms, "used")])
        assert writes_behind(node, "zone/used", 1) == [("zone_of", "mend", 1), ("used", "mend", 3)]
