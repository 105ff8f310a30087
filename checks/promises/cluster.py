"""Node processes on this machine."""

import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .record import Json
from .session import Session

READY_WITHIN_S = 60
EAGER_NODES_MAX = 9
"""A larger cluster leaves a node's gap in the history open while the others cover it."""
GROUPS = range(40_000, 40_100)
"""Where links can be cut, each node runs in a group of its own, by which its connections are known."""


def _needs_repair(gaps: list[Any]) -> bool:
    """Whether so many nodes lack one wave that one more would take over half of those that a majority can spare."""
    if len(gaps) <= EAGER_NODES_MAX or "no answer" in gaps:
        return any(gaps)
    # A node surely lacks only the two ends of its gap.
    lacking = Counter(wave for gap in gaps if gap for wave in set(gap))
    return any(2 * (count + 1) > (len(gaps) - 1) // 2 for count in lacking.values())


def own_host() -> str:
    """A loopback address for this process alone, so that no other cluster takes the ports of a dead node."""
    pid = os.getpid()
    return f"127.{1 + (pid >> 14)}.{pid >> 7 & 127}.{1 + (pid & 127)}"


@dataclass
class Node:
    name: str
    http: str
    folder: Path
    command: list[str]
    peer_port: int
    zone: str
    group: int | None
    process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        assert self.process
        return self.process.pid

    def start(self, *flags: str, under: Sequence[str] = ()) -> None:
        with self.folder.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(
                [*under, *self.command, *flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=self.group,
                # SIGXFSZ stays ignored, so that a limit on the size of files is a disk that refuses writes.
                restore_signals=False,
            )

    def lose_memory(self) -> None:
        """What a reboot adds to a crash: the anchor in memory is gone."""
        own = bytes(self.folder.with_suffix(".anchor"))
        for anchor in Path(f"/dev/shm/wavefront-{os.geteuid()}").glob("*.anchor"):
            with suppress(FileNotFoundError):
                if own in anchor.read_bytes():
                    anchor.unlink()

    def signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)


def kill(nodes: Sequence[Node]) -> None:
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        if node.process:
            node.process.wait()


class Cluster:
    def __init__(
        self, session: Session, name: str, first_port: int, flags: Sequence[str], can_cut: bool = False
    ) -> None:
        self.session, self._name, self._first_port, self.flags = session, name, first_port, flags
        self.nodes: list[Node] = []
        self._made, self._can_cut = 0, can_cut

    def found(self, size: int, *origin: str) -> None:
        for number in range(size):
            self.add(size).start(*(("--found", "--nodes", str(size), *origin) if number == 0 else ()))
        self.wait_until_whole()

    def add(self, peers: int) -> Node:
        """Makes a node that looks for the cluster at the addresses of the first `peers` nodes."""
        number, self._made = self._made, self._made + 1
        host, port, folder = own_host(), self._first_port + 2 * number, self.session.folder / f"{self._name}-n{number}"
        join = ",".join(f"{host}:{self._first_port + 2 * other + 1}" for other in range(peers) if other != number)
        command = [str(self.session.program), "node", "--cluster", self._name, "--name", f"n{number}", *self.flags]
        zone, group = f"zone-{number % 3}", GROUPS[number] if self._can_cut else None
        command += ["--zone", zone, "--dir", str(folder), "--join", join]
        command += ["--http", f"{host}:{port}", "--listen", f"{host}:{port + 1}"]
        command += ["--tls", str(self.session.keys / "node")] if self.session.keys else []
        self.nodes.append(Node(f"n{number}", f"{host}:{port}", folder, command, port + 1, zone, group))
        return self.nodes[-1]

    def addresses(self) -> list[str]:
        return [node.http for node in self.nodes]

    def _status(self, node: Node) -> Json:
        for any_node in self.nodes:
            if any_node.process and any_node.process.poll() is not None:
                raise RuntimeError(f"{any_node.name} ended by itself, with {any_node.process.returncode}")
        return self.session.ask(node.http, "/v1/status")[1]

    def _unready(self, node: Node) -> str | None:
        status = self._status(node)
        voters = sum(member["up"] and member["replica"] for member in status.get("nodes", []))
        can_lose = status.get("can_lose")
        if voters == len(self.nodes) and status["ready"] and can_lose == (voters - 1) // 2:
            return None
        return f"{node.name} sees {voters} replicas, can lose {can_lose}, and waits for {status.get('waiting_for')}"

    def wait_for_replicas(self) -> None:
        deadline = time.monotonic() + READY_WITHIN_S
        while cause := next(filter(None, map(self._unready, self.nodes)), None):
            if time.monotonic() > deadline:
                raise TimeoutError(f"after {READY_WITHIN_S} s, {cause}")
            time.sleep(0.1)

    def wait_until_whole(self) -> None:
        """No time is promised for the repair of history, so it only has to keep moving."""
        self.wait_for_replicas()
        first_seen: dict[str, float] = {}
        while _needs_repair(gaps := [self._status(node).get("missing_history", "no answer") for node in self.nodes]):
            if time.monotonic() - first_seen.setdefault(str(gaps), time.monotonic()) > READY_WITHIN_S:
                raise TimeoutError(f"the nodes have lacked this history for {READY_WITHIN_S} s: {gaps}")
            time.sleep(0.1)

    def leader_first(self) -> list[Node]:
        leader = self.session.insist("/v1/status", nodes=self.addresses())[1]["leader"]
        return sorted(self.nodes, key=lambda node: node.name != leader)

    def close(self) -> None:
        kill(self.nodes)
