"""What is done to the nodes. Each fault starts from a whole cluster."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass

from . import writers
from .cluster import READY_WITHIN_S, Cluster, Node, kill

OUTAGE_S = 6
"""Longer than any stall may be, so a cluster that waits for the nodes to return does not pass."""

Pick = Callable[[Cluster, random.Random], list[Node]]
Harm = Callable[[Cluster, list[Node], random.Random], None]


def _leader_and_others(count: Callable[[int], int]) -> Pick:
    def pick(cluster: Cluster, rng: random.Random) -> list[Node]:
        leader, *others = cluster.leader_first()
        return [leader, *rng.sample(others, count(len(cluster.nodes)) - 1)]

    return pick


_leader = _leader_and_others(lambda _: 1)
_minority = _leader_and_others(lambda size: (size - 1) // 2)
_majority = _leader_and_others(lambda size: size // 2 + 1)
_everyone = _leader_and_others(lambda size: size)


def _any(cluster: Cluster, rng: random.Random) -> list[Node]:
    return [rng.choice(cluster.nodes)]


def _neighbours(cluster: Cluster, rng: random.Random) -> list[Node]:
    """The leader and those listed next, whom a client that goes down its list would all try in turn."""
    at = cluster.nodes.index(cluster.leader_first()[0])
    return (cluster.nodes * 2)[at : at + (len(cluster.nodes) - 1) // 2]


def _intact(node: Node, rng: random.Random) -> None:
    pass


def _empty(node: Node, rng: random.Random) -> None:
    shutil.rmtree(node.folder)


def _old(node: Node, rng: random.Random) -> None:
    shutil.rmtree(node.folder)
    shutil.copytree(node.folder.with_suffix(".old"), node.folder)


def _flipped(node: Node, rng: random.Random) -> None:
    for path in sorted(path for path in node.folder.rglob("*") if path.is_file()):
        data = bytearray(path.read_bytes())
        written = len(data.rstrip(b"\0"))
        for _ in range(rng.randint(1, 5) if written else 0):
            data[rng.randrange(written)] ^= 1 << rng.randrange(8)
        path.write_bytes(data)


def copy_disk(node: Node) -> None:
    """Keeps the copy that the node later goes back to."""
    node.signal(signal.SIGSTOP)
    time.sleep(0.02)
    shutil.rmtree(node.folder.with_suffix(".old"), ignore_errors=True)
    shutil.copytree(node.folder, node.folder.with_suffix(".old"))
    node.signal(signal.SIGCONT)


def _crash(*disks: Callable[[Node, random.Random], None], outage_s: float = OUTAGE_S) -> Harm:
    """Kills all at once. The disks of at most a minority come back as one of `disks`."""

    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        kill(nodes)
        for node in nodes[: (len(cluster.nodes) - 1) // 2]:
            rng.choice(disks)(node, rng)
        time.sleep(outage_s)
        for node in nodes:
            node.start()

    return harm


def _pause(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    for node in nodes:
        node.signal(signal.SIGSTOP)
    time.sleep(OUTAGE_S)
    for node in nodes:
        node.signal(signal.SIGCONT)


def _strand(helpers: int, longest_s: float) -> Harm:
    """All others but `helpers` freeze, and these go on and then lose their disks. That finds a quorum too small."""

    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        others = [node for node in cluster.nodes if node not in nodes]
        for node in rng.sample(others, len(others) - helpers):
            node.signal(signal.SIGSTOP)
        time.sleep(rng.uniform(0.2, longest_s))
        _crash(_empty, outage_s=0)(cluster, nodes + others, rng)

    return harm


def _flurry(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """Short pauses and crashes, each before the cluster is over the last. The disks stay intact."""
    for _ in range(20):
        node = rng.choice([cluster.leader_first()[0], rng.choice(nodes)])
        if rng.random() < 0.5:
            _crash(_intact, outage_s=rng.uniform(0, 0.2))(cluster, [node], rng)
        else:
            node.signal(signal.SIGSTOP)
            time.sleep(rng.uniform(0.1, 0.8))
            node.signal(signal.SIGCONT)
        time.sleep(rng.uniform(0, 0.4))


def _roll(disk: Callable[[Node, random.Random], None]) -> Harm:
    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        for node in nodes:
            _crash(disk, outage_s=0)(cluster, [node], rng)
            cluster.wait_for_replicas()

    return harm


def _vouch(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """All crash, and these stay away until the others, on the operator's word, have saved a write."""
    session, others = cluster.session, [node for node in cluster.nodes if node not in nodes]
    kill(cluster.nodes)
    for node in others:
        node.start()
    for node in others:
        session.command("recover", "--disk-is-intact", nodes=[node.http])
    writers.write(session, f"operator-{rng.random()}", 1, [("in/tx/0", 0, 1)])
    for node in nodes:
        _empty(node, rng)
        node.start()


def _replace(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    for node in nodes:
        new = cluster.add(len(cluster.nodes))
        new.start()
        cluster.wait_until_whole()
        copy_disk(new)
        cluster.session.command("drain", node.name)
        assert node.process
        cluster.session.record.expect("api", "a drained node's exit status", node.process.wait(READY_WITHIN_S), 0)
        cluster.nodes.remove(node)
        cluster.session.addresses = cluster.addresses()


def _hang(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    writers.write(cluster.session, "poisoner", 1, [("in/poison", 0, 1)])
    cluster.session.insist("/v1/read?signals=*")
    time.sleep(2)


@dataclass(frozen=True)
class Fault:
    pick: Pick
    harm: Harm
    may_stall: bool = False


FAULTS = {
    "kill-any": Fault(_any, _crash(_intact)),
    "kill-leader": Fault(_leader, _crash(_intact)),
    "pause-leader": Fault(_leader, _pause),
    "pause-minority": Fault(_minority, _pause),
    "pause-neighbours": Fault(_neighbours, _pause),
    "kill-minority": Fault(_minority, _crash(_intact)),
    "wipe-minority": Fault(_minority, _crash(_empty)),
    "old-minority": Fault(_minority, _crash(_old, outage_s=1)),
    "flip-minority": Fault(_minority, _crash(_flipped, outage_s=1)),
    "rolling-restart": Fault(_everyone, _roll(_intact)),
    "rolling-wipe": Fault(_everyone, _roll(_empty)),
    "join-and-drain": Fault(_leader, _replace),
    "pause-everyone": Fault(_everyone, _pause, may_stall=True),
    "kill-majority": Fault(_majority, _crash(_intact, outage_s=2), may_stall=True),
    "kill-everyone": Fault(_everyone, _crash(_empty, _old, _flipped, outage_s=1), may_stall=True),
    "vouch": Fault(_minority, _vouch, may_stall=True),
    "strand-minority": Fault(_minority, _strand(helpers=0, longest_s=3), may_stall=True),
    "strand-majority": Fault(_minority, _strand(helpers=1, longest_s=0.5), may_stall=True),
    "flurry": Fault(_everyone, _flurry, may_stall=True),
    "hang-reactor": Fault(_any, _hang, may_stall=True),
}


def inject(cluster: Cluster, name: str, rng: random.Random) -> None:
    fault, began = FAULTS[name], time.time()
    nodes = fault.pick(cluster, rng)
    try:
        fault.harm(cluster, nodes, rng)
        cluster.wait_until_whole()
        time.sleep(1)
    finally:
        names = [node.name for node in nodes]
        cluster.session.record.add("fault", name=name, nodes=names, began=began, may_stall=fault.may_stall)
    if rng.random() < 0.5:
        copy_disk(rng.choice(cluster.nodes))
