"""Real node processes, started as a user would."""

import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

WAVEFRONT = os.environ.get("WAVEFRONT_BIN", str(Path(__file__).parents[2] / "target/debug/wavefront"))
# Only ends a test that hangs. No test depends on speed.
PATIENCE_S = 90
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

T = TypeVar("T")


def eventually(attempt: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (outcome := attempt()):
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)
    return outcome


class Node:
    def __init__(self, entry: dict[str, Any]) -> None:
        self.name: str = entry["name"]
        self.pid: int = entry["pid"]
        self.command: list[str] = entry["command"]
        self.url = f"http://{entry['http']}"

    def call(self, path: str, body: object = None) -> tuple[int, str]:
        """The status is 0 if nothing answers."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, {"Content-Type": "application/json"})
        try:
            with DIRECT.open(request, timeout=PATIENCE_S) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()
        except OSError as error:
            return 0, str(error)

    def settled(self, path: str, body: object = None) -> tuple[int, Any]:
        """Sends the request until an answer settles it."""

        def attempt() -> tuple[int, Any] | None:
            status, text = self.call(path, body)
            return (status, json.loads(text)) if 200 <= status < 500 and status != 429 else None

        answer = eventually(attempt)
        assert answer
        return answer

    def write(self, writer: str, values: dict[str, int]) -> int:
        """Sends a new writer's first batch, and returns its wave."""
        updates = [{"source": source, "value": value} for source, value in values.items()]
        status, receipt = self.settled("/v1/write", {"writer": writer, "seq": 1, "updates": updates})
        assert status == 200, receipt
        return int(receipt["wave"])


@contextmanager
def running(*command: object, **options: Any) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([str(word) for word in command], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def nodes_in(folder: Path) -> list[Node]:
    return [Node(entry) for entry in json.loads((folder / "cluster.json").read_text())["nodes"]]


@contextmanager
def cluster(folder: Path, size: int, graph: object, *flags: str) -> Iterator[list[Node]]:
    (folder / "graph.json").write_text(json.dumps(graph))
    with running(WAVEFRONT, "up", "--nodes", size, "--graph", folder / "graph.json", "--dir", folder, *flags) as up:
        eventually(lambda: (folder / "cluster.json").exists() or up.poll() is not None)
        yield nodes_in(folder)


def alarm(name: str, watched: str) -> dict[str, object]:
    return {"name": name, "kind": "threshold", "inputs": [watched], "params": {"on_above": 100, "off_below": 50}}


SMALL = {
    "sources": [{"name": "a"}, {"name": "b"}],
    "reactors": [{"name": "load", "kind": "sum", "inputs": ["a", "b"]}, alarm("alarm", "load")],
}
