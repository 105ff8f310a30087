"""The links between nodes, on the loopback of a network namespace of the checker's own. It needs root and nftables."""

import ctypes
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterable

from .cluster import Node

_CLONE_NEWNET = 0x4000_0000
_SOCKET = re.compile(r"(\S+:\d+)\s+(\S+:\d+)\s+users:.*?pid=(\d+).*?bytes_sent:(\d+)")


def enter_namespace() -> None:
    """Moves this thread, and all that it starts from now on."""
    if ctypes.CDLL(None).unshare(_CLONE_NEWNET):
        raise SystemExit("a case that cuts links needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def cut(pairs: Iterable[tuple[Node, Node]]) -> None:
    """Drops all packets between each pair, and no others. A connection's first packet tells whose it is."""
    rules = [
        f"ct mark {dialler.group} ct original proto-dst {acceptor.peer_port} drop"
        for pair in pairs
        for dialler, acceptor in (pair, pair[::-1])
    ]
    _filter("input", [f"meta l4proto tcp {rule}" for rule in rules])


def mark_connections(groups: Iterable[int]) -> None:
    """On each SYN, since the kernel may still track a dead connection of another node with the same ports."""
    _filter("output", [f"tcp flags == syn meta skgid {group} ct mark set {group}" for group in groups])


def _filter(hook: str, rules: list[str]) -> None:
    script = ["add table ip checks", f"add chain ip checks {hook} {{ type filter hook {hook} priority 0; }}"]
    script += [f"flush chain ip checks {hook}", *(f"add rule ip checks {hook} {rule}" for rule in rules)]
    subprocess.run(["nft", "-f", "-"], input="\n".join(script), text=True, check=True)


def bytes_sent_in_a_second(sender: Node) -> Counter[int]:
    """By the id of the process that got them."""

    def so_far() -> Counter[int]:
        sockets = _SOCKET.findall(subprocess.check_output(["ss", "-tinpHO"], text=True))
        owners, sent = {(near, far): int(pid) for near, far, pid, _ in sockets}, Counter[int]()
        for near, far, pid, count in sockets:
            if int(pid) == sender.pid:
                sent[owners.get((far, near), 0)] += int(count)
        return sent

    before = so_far()
    time.sleep(1)
    return so_far() - before
