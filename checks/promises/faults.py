"""What is done to the nodes. Each fault starts from a whole cluster."""

import itertools
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from . import links, writers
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
everyone = _leader_and_others(lambda size: size)


def _any(cluster: Cluster, rng: random.Random) -> list[Node]:
    return [rng.choice(cluster.nodes)]


def _neighbours(cluster: Cluster, rng: random.Random) -> list[Node]:
    """The leader and those listed next, whom a client that goes down its list would all try in turn."""
    at = cluster.nodes.index(cluster.leader_first()[0])
    return (cluster.nodes * 2)[at : at + (len(cluster.nodes) - 1) // 2]


def _zone(cluster: Cluster, rng: random.Random) -> list[Node]:
    zone = cluster.leader_first()[0].zone
    return [node for node in cluster.nodes if node.zone == zone]


def _roots(cluster: Cluster, rng: random.Random) -> list[Node]:
    """The status does not name the roots of the leader's tree, but they are those to whom it sends the most."""
    leader, *others = cluster.leader_first()
    sent = links.bytes_sent_in_a_second(leader)
    cluster.session.record.add("fan-out", bytes={node.name: sent[node.pid] for node in others})
    return sorted(others, key=lambda node: -sent[node.pid])[: len(others) // 3]


def _leader_and_roots(cluster: Cluster, rng: random.Random) -> list[Node]:
    return [*_leader(cluster, rng), *_roots(cluster, rng)]


def _others(cluster: Cluster, nodes: list[Node]) -> list[Node]:
    return [node for node in cluster.nodes if node not in nodes]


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
        for node in rng.sample(nodes, rng.choice([0, len(nodes)])):
            node.lose_memory()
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
        others = _others(cluster, nodes)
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


def _time_service(cluster: Cluster, what: str, limit_s: float, since: float, nodes: list[Node]) -> None:
    """How long it is until these nodes have saved a write and shown its wave."""
    session, addresses = cluster.session, [node.http for node in nodes]
    writers.write(session, f"prober-{time.time_ns()}", 1, [("in/tx/0", 0, 1)], addresses)
    session.insist("/v1/read?signals=grid/count", nodes=addresses)
    session.record.add("served", what=what, limit_s=limit_s, since=since)


def _restart_beside_dead(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """These stay dead until the others, of whom some or all restart, serve again with no operator."""
    others = _others(cluster, nodes)
    kill(nodes)
    time.sleep(2)
    began = time.time()
    kill(restarted := rng.sample(others, rng.randint(1, len(others))))
    time.sleep(0.1)
    for node in restarted:
        node.start()
    _time_service(cluster, "restarted processes serve beside a dead minority", 2, time.time(), others)
    cluster.session.record.add("outage", began=began)
    for node in nodes:
        node.start()


def _reboot_all_but(cluster: Cluster, dead: list[Node]) -> list[Node]:
    kill(cluster.nodes)
    for node in cluster.nodes:
        node.lose_memory()
    for node in _others(cluster, dead):
        node.start()
    return _others(cluster, dead)


def _reboot(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """As many as `old_images_max` leaves room for stay dead, until the others serve again with no operator."""
    minority, setting = (len(nodes) - 1) // 2, re.search(r"old_images_max=(\d+)", " ".join(cluster.flags))
    dead = nodes[int(setting[1]) if setting else minority : minority]
    others = _reboot_all_but(cluster, dead)
    _time_service(cluster, "the others serve after a reboot of all", 10, time.time(), others)
    for node in dead:
        node.start()


def _cut_off(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    links.cut(itertools.product(nodes, _others(cluster, nodes)))
    time.sleep(OUTAGE_S)
    links.cut([])


def _leave_bridge(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """Of the links between these and the others, one stays."""
    pairs = list(itertools.product(nodes, _others(cluster, nodes)))
    bridge = pairs.pop(rng.randrange(len(pairs)))
    cluster.session.record.add("bridge", ends=[node.name for node in bridge])
    links.cut(pairs)
    time.sleep(OUTAGE_S)
    links.cut([])


def _cut_links(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """Each of these loses only its link to the leader, and must go on serving its own clients."""
    leader = cluster.leader_first()[0]
    cut = [node for node in nodes if node != leader]
    links.cut((leader, node) for node in cut)
    for node in itertools.islice(itertools.cycle(cut), 4 * OUTAGE_S):
        _time_service(cluster, "a node with no link to the leader serves", 2, time.time(), [node])
        time.sleep(0.2)
    links.cut([])


def _fill_disks(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    def limit(size: str) -> None:
        for node in nodes:
            # A limit is set by a process of the same user and group.
            subprocess.run(["prlimit", f"--pid={node.pid}", f"--fsize={size}:"], check=True, group=node.group)

    session = cluster.session
    limit("0")
    time.sleep(OUTAGE_S)
    _, status = session.insist("/v1/status", nodes=[node.http for node in _others(cluster, nodes)])
    spare = (len(cluster.nodes) - 1) // 2 - len(nodes)
    session.record.expect("status", f"can_lose with {len(nodes)} full disks", status["can_lose"], spare)
    for node in nodes:
        session.record.expect("status", "/readyz with a full disk", session.ask(node.http, "/readyz")[0], 503, 599)
    limit("unlimited")


def _skew_clocks(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """They restart with clocks that are hours off, and then any of them may be elected."""
    library, offset = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), rng.choice(["+6h", "-6h"])
    kill(nodes)
    for node in nodes:
        node.start(under=["env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"])
    cluster.wait_for_replicas()
    _crash(_intact, outage_s=2)(cluster, _leader(cluster, rng), rng)
    cluster.wait_for_replicas()
    _crash(_intact, outage_s=0)(cluster, nodes, rng)


def _vouch(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """All reboot, and these stay away until the others, on the operator's word, have saved a write."""
    session, others = cluster.session, _reboot_all_but(cluster, nodes)
    time.sleep(2)
    session.command("recover", "--vouch", nodes=[others[0].http])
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


def _provoke(source: str) -> Harm:
    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        writers.write(cluster.session, f"provoker-{source}", 1, [(f"in/{source}", 0, 1)])
        cluster.session.insist("/v1/read?signals=*")
        time.sleep(2)

    return harm


@dataclass(frozen=True)
class Fault:
    pick: Pick
    harm: Harm
    may_stall: bool = False
    """Whether it leaves no working majority."""
    holds_outputs_s: float = 0
    """What docs/guarantees.md allows the sinks on top of their limit."""
    needs_root: bool = False
    """Or a program that not every machine has."""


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
    "rolling-restart": Fault(everyone, _roll(_intact)),
    "rolling-wipe": Fault(everyone, _roll(_empty)),
    "join-and-drain": Fault(_leader, _replace),
    "pause-everyone": Fault(everyone, _pause, may_stall=True),
    "kill-majority": Fault(_majority, _crash(_intact, outage_s=2), may_stall=True),
    "kill-everyone": Fault(everyone, _crash(_empty, _old, _flipped, outage_s=1), may_stall=True),
    "vouch": Fault(_minority, _vouch, may_stall=True),
    "strand-minority": Fault(_minority, _strand(helpers=0, longest_s=3), may_stall=True),
    "strand-majority": Fault(_minority, _strand(helpers=1, longest_s=0.5), may_stall=True),
    "flurry": Fault(everyone, _flurry),
    "hang-reactor": Fault(_any, _provoke("poison"), holds_outputs_s=4),
    "twins-differ": Fault(_any, _provoke("whim")),
    "restart-beside-dead": Fault(_minority, _restart_beside_dead),
    "reboot-everyone": Fault(everyone, _reboot, may_stall=True),
    "fill-minority": Fault(_minority, _fill_disks),
    "kill-zone": Fault(_zone, _crash(_intact)),
    "skew-minority": Fault(_minority, _skew_clocks, needs_root=True),
    "cut-leader": Fault(_leader, _cut_off, needs_root=True),
    "cut-minority": Fault(_minority, _cut_off, needs_root=True),
    "cut-but-one": Fault(_minority, _leave_bridge, needs_root=True),
    "cut-links": Fault(_minority, _cut_links, needs_root=True),
    "cut-roots": Fault(_roots, _cut_links, needs_root=True),
    "kill-roots": Fault(_roots, _crash(_intact), needs_root=True),
    "pause-roots": Fault(_roots, _pause, needs_root=True),
    "wipe-leader-and-roots": Fault(_leader_and_roots, _crash(_empty), needs_root=True),
}


def inject(cluster: Cluster, name: str, fault: Fault, rng: random.Random) -> None:
    began = time.time()
    nodes = fault.pick(cluster, rng)
    try:
        fault.harm(cluster, nodes, rng)
        cluster.wait_until_whole()
        time.sleep(1)
    finally:
        names = [node.name for node in nodes]
        cluster.session.record.add("fault", name=name, nodes=names, began=began, holds_outputs_s=fault.holds_outputs_s)
        if fault.may_stall:
            cluster.session.record.add("outage", began=began)
