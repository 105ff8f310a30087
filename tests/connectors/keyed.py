"""Meters as keys, each with a statement for one past day."""

import time

from processes import Cluster, Json

DAY_MS = 86_400_000
START_MS = (int(time.time() * 1000) // DAY_MS - 2) * DAY_MS
STATEMENTS = """
    SELECT count(*), count(DISTINCT key), sum((json->>'amount')::bigint) FROM grid.history
    WHERE (json->>'start_ms')::bigint = {} AND (json->>'revision')::int = {}"""


def graph(meters: int, *more_sources: Json) -> Json:
    daily = {"zone": "UTC", "period": "day"}
    return {
        "keys": {"meter": {"expected": meters, "retain_days": 30}},
        "sources": [{"name": "wh", "per": "meter"}, *more_sources],
        "reactors": [
            {"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]},
            {"name": "invoice", "kind": "close", "per": "meter", "inputs": ["used"], "params": daily},
            {"name": "all", "kind": "group_sum", "inputs": ["used"]},
        ],
    }


def key(meter: int) -> int:
    return meter * 0x9E3779B97F4A7C15 % 2**64


def use(cluster: Cluster, meters: int, wh: int) -> None:
    """Gives every meter this amount, in place of any that it had."""
    rows = "".join(f"{key(meter)},{START_MS},{wh}\n" for meter in range(meters))
    cluster.run("import", cluster.lab.file("day.csv", "key,time,value\n" + rows), "--source", "wh")
