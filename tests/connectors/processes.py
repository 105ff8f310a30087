"""A cluster and its connectors, started as a user would."""

import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

WAVEFRONT = os.path.abspath(os.environ.get("WAVEFRONT_BIN", Path(__file__).parents[2] / "target/debug/wavefront"))
# Only ends a test that hangs. No test depends on speed.
PATIENCE_S = 90
KILLS = 20

T = TypeVar("T")
Json = Any


def until(attempt: Callable[[], T | None]) -> T:
    for _ in range(PATIENCE_S * 20):
        if outcome := attempt():
            return outcome
        time.sleep(0.05)
    raise TimeoutError("gave up waiting")


def succeeds(*command: object) -> bool:
    return subprocess.run([str(word) for word in command], capture_output=True, check=False).returncode == 0


class Lab(ExitStack):
    """A folder, and the processes that end with the test."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder

    def file(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name


class Process:
    """It can be stopped and started again. Its log is that of the latest start."""

    def __init__(self, lab: Lab, name: str, *command: object, **options: Any) -> None:
        self.lab, self.log_file, self.options = lab, lab.folder / f"{name}.log", options
        self.command = [str(word) for word in command]
        self.start()
        lab.callback(self.stop)

    def start(self) -> None:
        with self.log_file.open("w") as log:
            options: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log} | self.options
            self.child = subprocess.Popen(self.command, cwd=self.lab.folder, **options)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.child.send_signal(how)
        self.child.wait(PATIENCE_S)

    def log(self) -> str:
        return self.log_file.read_text(errors="replace")

    def while_running(self, attempt: Callable[[], T | None]) -> T:
        def checked() -> T | None:
            assert self.child.poll() is None, self.log()
            return attempt()

        return until(checked)

    def says(self, text: str) -> None:
        self.while_running(lambda: text in self.log())

    def fails(self, cause: str) -> None:
        status = self.child.wait(PATIENCE_S)
        assert status == 1 and cause in self.log(), f"it ended with {status}: {self.log()}"


class Cluster:
    def __init__(self, lab: Lab, graph: Json, *flags: str, name: str = "cluster") -> None:
        self.lab, self.folder = lab, lab.folder / name
        file = lab.file(f"{name}.json", json.dumps(graph))
        self.up = Process(lab, name, WAVEFRONT, "up", "--nodes", 3, "--graph", file, "--dir", name, *flags)
        self.up.while_running((self.folder / "cluster.json").exists)
        self.nodes: list[Json] = json.loads((self.folder / "cluster.json").read_text())["nodes"]

    def run(self, *words: object) -> str:
        command = [WAVEFRONT, *map(str, words), "--dir", str(self.folder)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, cwd=self.lab.folder).stdout

    def start(self, name: str, *words: object) -> Process:
        return Process(self.lab, name, WAVEFRONT, *words, "--dir", self.folder)

    def connect(self, protocol: str, set_up: str, *flags: object, name: str = "connector") -> Process:
        return self.start(name, "connect", protocol, self.lab.file("set-up.toml", set_up), *flags)

    def set_aside(self, protocol: str) -> list[Json]:
        return [json.loads(line) for line in self.run("connect", protocol, "set-up.toml", "--set-aside").splitlines()]

    def apply(self, graph: Json) -> None:
        self.run("apply", self.lab.file("next.json", json.dumps(graph)), "--drop-state", "*")

    def read(self, patterns: str) -> Json:
        return json.loads(self.run("read", "--json", patterns))["values"]

    def send(self, how: signal.Signals) -> None:
        for node in self.nodes:
            os.kill(node["pid"], how)

    def restart(self, nodes: list[Json]) -> None:
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        for node in nodes:
            until(partial(is_dead, node["pid"]))
            node["pid"] = Process(self.lab, node["name"], *node["command"]).child.pid
        for node in nodes:
            until(partial(succeeds, WAVEFRONT, "status", "--http", node["http"]))


def is_dead(pid: int) -> bool:
    """Its last thread has ended, and with that its hold on its folder and ports."""
    try:
        return len(os.listdir(f"/proc/{pid}/task")) == 1 and "zombie" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return True


class Witness:
    """Every change of some signals, as a sink of the cluster's own gets it."""

    def __init__(self, cluster: Cluster, patterns: str) -> None:
        self.watch = cluster.start("witness", "watch", "--json", patterns)
        self.watch.says("snapshot")

    def changes(self) -> list[Json]:
        frames = [json.loads(line) for line in self.watch.log().split("\n")[1:-1]]
        return [
            {"signal": name, "wave": frame["wave"], "time_ms": frame["time_ms"], "value": value}
            for frame in frames
            for name, value in frame["values"].items()
        ]

    def up_to(self, values: Json) -> list[Json]:
        until(lambda: {change["signal"]: change["value"] for change in self.changes()} == values)
        return self.changes()


def without_repeats(records: list[Json]) -> list[Json]:
    """What a consumer keeps that drops each record whose wave is not past its signal's last one."""
    last: dict[str, int] = {}
    kept = []
    for record in records:
        if record["wave"] > last.get(record["signal"], -1):
            last[record["signal"]] = record["wave"]
            kept.append(record)
    return kept


@contextmanager
def load(send: Callable[[int], object], pause_s: float = 0.005) -> Iterator[None]:
    """Calls `send` with 0, 1, 2 and so on, in a thread."""
    done = threading.Event()

    def run() -> None:
        for number in range(PATIENCE_S * 1000):
            if done.wait(pause_s):
                return
            send(number)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def torment(cluster: Cluster, connector: Process, restart_server: Callable[[], None], mark: Callable[[], Json]) -> None:
    """Kills the connector, each time after `mark` has shown it at work, and restarts all else while it runs."""
    draw = random.Random(1)

    def progress() -> None:
        before = mark()
        connector.while_running(lambda: mark() != before)

    for kill in range(KILLS):
        progress()
        if kill % 3 == 1:
            cluster.restart(cluster.nodes if kill == 10 else [cluster.nodes[kill // 3 % 3]])
        if kill % 4 == 2:
            restart_server()
        # Every other fault must be outlived. The rest meet the kill while it is being dealt with.
        if kill // 4 % 2 == 0:
            progress()
        time.sleep(draw.uniform(0, 0.3))
        assert connector.child.poll() is None, connector.log()
        connector.stop()
        connector.start()


KEYED: Json = {
    "sources": [{"name": "m/1"}],
    "reactors": [{"name": "all/used", "kind": "total_by_key", "inputs": ["m/1"]}],
}


def meters(merge: str, *more_sources: Json) -> Json:
    """Any reading that is lost or counted twice shows in `all/total` and `all/count`."""
    names = [f"m/{number}" for number in range(8)]
    sources = [{"name": name, "merge": merge} for name in names]
    return {
        "sources": [*sources, {"name": "unusable", "merge": "sum"}, *more_sources],
        "reactors": [{"name": f"all/{kind}", "kind": kind, "inputs": names} for kind in ("total", "count")],
    }
