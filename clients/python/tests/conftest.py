"""Real clusters of the `wavefront` program, which is built first unless WAVEFRONT_BIN names one."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import pytest

from wavefront import Client

ROOT = Path(__file__).parents[3]
# Only ends a call that hangs.
PATIENCE_S = 90

# A diamond: `zero` is `total` minus both of its parts, so any other value is a glitch.
GRAPH = {
    "sources": [
        {"name": "in/a", "merge": "sum"},
        {"name": "in/b", "merge": "sum_by_key"},
        {"name": "ratio", "type": "float"},
        {"name": "open & ø?", "type": "bool"},
    ],
    "reactors": [
        {"name": "total", "kind": "sum", "inputs": ["in/a", "in/b"]},
        {"name": "zero", "kind": "linear", "inputs": ["total", "in/a", "in/b"], "params": {"weights": [1, -1, -1]}},
    ],
}


class LocalCluster:
    def __init__(
        self, program: str, folder: Path, stack: ExitStack, nodes: int, *flags: str, graph: dict = GRAPH
    ) -> None:
        self.program, self.folder, self._stack = program, folder, stack
        (folder / "graph.json").write_text(json.dumps(graph))
        command = [program, "up", "--nodes", str(nodes), "--graph", "graph.json", "--dir", ".", *flags]
        up = self.start(command, stdout=subprocess.PIPE)
        assert up.stdout.readline().startswith(b"ready")
        self.file = json.loads((folder / "cluster.json").read_text())
        self.nodes = self.file["nodes"]

    def start(self, command: list[str], **options: Any) -> subprocess.Popen:
        process = self._stack.enter_context(subprocess.Popen(command, cwd=self.folder, **options))
        self._stack.callback(process.kill)
        return process

    def connect(self, node: int = 0) -> Client:
        """Through one node, so that the client has to find the others."""
        return Client(self.nodes[node]["http"], timeout=PATIENCE_S)

    def status(self) -> dict[str, Any]:
        with Client.local(self.folder, timeout=PATIENCE_S) as client:
            return client.status()

    def leader(self) -> int:
        names = [node["name"] for node in self.nodes]
        return names.index(eventually(lambda: self.status()["leader"]))

    def signal(self, node: int, number: signal.Signals) -> None:
        os.kill(self.nodes[node]["pid"], number)

    def restart(self, node: int) -> None:
        """Returns once the killed node is ready again."""
        entry = self.nodes[node]
        entry["pid"] = self.start(entry["command"], stderr=subprocess.DEVNULL).pid
        self.connect(node).close()

    def wait_until_whole(self) -> None:
        eventually(lambda: all(node["up"] and node["replica"] for node in self.status()["nodes"]))


def eventually(attempt: Callable[[], Any]) -> Any:
    while not (outcome := attempt()):
        time.sleep(0.02)
    return outcome


@pytest.fixture(scope="session")
def program() -> str:
    if named := os.environ.get("WAVEFRONT_BIN"):
        return named
    build = ["cargo", "build", "--quiet", "--workspace", "--bins", "--message-format", "json-render-diagnostics"]
    messages = map(json.loads, subprocess.check_output(build, cwd=ROOT).splitlines())
    return next(path for message in messages if (path := message.get("executable") or "").endswith("/wavefront"))


@pytest.fixture
def start(program: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Callable[..., LocalCluster]]:
    monkeypatch.delenv("WAVEFRONT_CA", raising=False)
    monkeypatch.delenv("WAVEFRONT_TOKEN", raising=False)
    with ExitStack() as stack:
        yield partial(LocalCluster, program, tmp_path, stack)


@pytest.fixture
def client(start: Callable[..., LocalCluster]) -> Iterator[Client]:
    with start(1).connect() as client:
        yield client
