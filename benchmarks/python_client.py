"""Times one writer of the Python client with batches of several shapes, and its reads, and checks the totals."""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from wavefront import Client, Series, Update

from run import Case, cluster

GRAPH = {
    "keys": {"meter": {"expected": 200_000, "retain_days": 30}},
    "sources": [{"name": "wh", "per": "meter"}, {"name": "events", "merge": "sum"}],
    "reactors": [
        {"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]},
        {"name": "all", "kind": "group_sum", "inputs": ["used"]},
    ],
}
QUARTER_MS = 900_000


def timed(title: str, size: int, call: Callable[[int], object], seconds: float) -> int:
    """Each call gets its number and handles `size` values. Returns how many all have handled."""
    start, calls = time.monotonic(), 0
    while (elapsed := time.monotonic() - start) < seconds:
        call(calls)
        calls += 1
    print(f"{title:22} {elapsed / calls * 1e3:6.2f} ms a call {calls * size / elapsed:10,.0f} values/s", flush=True)
    return calls * size


def measure(client: Client, seconds: float) -> None:
    writer, start_ms = client.writer(), (int(time.time()) // 86_400 - 2) * 86_400_000

    def days(call: int) -> list[Series]:
        return [Series("wh", [1] * 96, start_ms, QUARTER_MS, key=100 * call + at) for at in range(100)]

    events = timed("one update", 1, lambda _: writer.write({"events": 1}), seconds)
    events += timed("1,000 updates", 1000, lambda _: writer.write([Update("events", 1)] * 1000), seconds)
    readings = timed("100 series of 96", 9600, lambda call: writer.write(days(call)), seconds)
    timed("a read of one signal", 1, lambda _: client.read("all"), seconds)
    assert [client.read(name).get(name, int) for name in ("events", "all")] == [events, readings]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("--seconds", type=float, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "graph.json").write_text(json.dumps(GRAPH))
        with cluster(options.program, Case(nodes=3), Path(folder)):
            measure(Client.local(f"{folder}/grid"), options.seconds)
