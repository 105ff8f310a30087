"""What the clients of one run share: the way to the cluster, the record, and when to stop."""

import json
import os
import random
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from weakref import WeakSet

import urllib3

from .record import Json, Recorder
from .workload import Load

PATIENCE_S = 90
"""How long anything may take before the cluster is said not to recover."""


class Session:
    def __init__(
        self, program: Path, folder: Path, addresses: list[str], keys: Path | None, seed: int, load: Load
    ) -> None:
        self.program, self.folder, self.addresses, self.keys, self.seed = program, folder, addresses, keys, seed
        self.load = load
        self.record = Recorder(folder / "record.jsonl")
        self.ca = keys and keys / "ca.pem"
        self.stopping = threading.Event()
        self.waves: list[int] = []
        """Those of the receipts so far."""
        self.times: list[int] = []
        """Likewise."""
        self.last_wave: int | None = None
        """Sinks end once they hold it."""
        self._children: WeakSet[subprocess.Popen[str]] = WeakSet()
        self._pool = urllib3.PoolManager(64, maxsize=16, retries=False, ca_certs=self.ca and str(self.ca))

    def rng(self, name: str) -> random.Random:
        return random.Random(f"{self.seed} {name}")

    def token(self, holder: str | None) -> str | None:
        return (self.keys / f"{holder}.token").read_text().strip() if self.keys and holder else None

    def _environment(self, holder: str) -> dict[str, str]:
        others = {name: value for name, value in os.environ.items() if not name.startswith("WAVEFRONT_")}
        return others | ({"WAVEFRONT_CA": str(self.ca), "WAVEFRONT_TOKEN": str(self.token(holder))} if self.ca else {})

    def ask(
        self, node: str, path: str, body: Json | None = None, holder: str | None = "admin", timeout: float = 3
    ) -> tuple[int, Json]:
        """One request. The status is 599 if no answer came."""
        token = self.token(holder)
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        url = f"{'https' if self.ca else 'http'}://{node}{path}"
        try:
            answer = self._pool.request("POST" if body else "GET", url, json=body, headers=headers, timeout=timeout)
        except urllib3.exceptions.HTTPError:
            return 599, {}
        return answer.status, json.loads(answer.data)

    def insist(
        self,
        path: str,
        body: Json | None = None,
        holder: str | None = "admin",
        nodes: list[str] | None = None,
        longest_wait_s: float = 5,
    ) -> tuple[int, Json]:
        """Sends a request to one node after another, until an answer settles it."""
        deadline, timeout = time.monotonic() + PATIENCE_S, 0.5
        while time.monotonic() < deadline:
            status, answer = self.ask(random.choice(nodes or self.addresses), path, body, holder, timeout)
            if status < 500 and status != 429:
                return status, answer
            timeout = min(timeout * 1.5, longest_wait_s)
            time.sleep(0.03)
        raise TimeoutError(f"no node settled {path}")

    def spawn(self, line: list[str], holder: str) -> subprocess.Popen[str]:
        """Starts a client's process, which `close` ends if nothing else has."""
        pipe, environment = subprocess.PIPE, self._environment(holder)
        child = subprocess.Popen(line, env=environment, stdin=pipe, stdout=pipe, stderr=pipe, text=True)
        self._children.add(child)
        return child

    def close(self) -> None:
        self.stopping.set()
        for child in list(self._children):
            child.kill()

    def command_line(self, *arguments: object, nodes: list[str] | None = None) -> list[str]:
        nodes = nodes or random.sample(self.addresses, len(self.addresses))
        return [str(self.program), *map(str, arguments), "--http", ",".join(nodes)]

    def command(self, *arguments: object, nodes: list[str] | None = None) -> str:
        """Runs a command of the program as an admin until it succeeds, and returns its output."""
        return self._run(arguments, nodes, None)[1]

    def is_refused(self, words: str, *arguments: object, nodes: list[str] | None = None) -> bool:
        """Runs a command until it succeeds, or fails with these words and so not for want of a node."""
        return not self._run(arguments, nodes, words)[0]

    def _run(self, arguments: tuple[object, ...], nodes: list[str] | None, refusal: str | None) -> tuple[bool, str]:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            child = self.spawn(self.command_line(*arguments, nodes=nodes), "admin")
            try:
                output, cause = child.communicate(timeout=PATIENCE_S)
            finally:
                child.kill()
            if child.returncode == 0 or (refusal and refusal in cause):
                return child.returncode == 0, output
            self.record.add("retry", command=arguments[0], cause=cause)
            if time.monotonic() > deadline or child.returncode < 0:
                raise TimeoutError(f"{arguments[0]} keeps failing: {cause}")
            time.sleep(0.3)

    def start(self, name: str, work: Callable[..., None], *arguments: object) -> threading.Thread:
        """Runs a client on a thread. One that fails is a violation."""

        def run() -> None:
            try:
                work(self, name, *arguments)
            except Exception as error:
                self.record.expect("recovers" if isinstance(error, TimeoutError) else "api", name, repr(error))

        thread = threading.Thread(target=run, name=name, daemon=True)
        thread.start()
        return thread
