"""Faults and steps of an upgrade, beside those of `promises.faults`."""

import random
import shutil
import signal
import time
from pathlib import Path

from promises import faults
from promises.cluster import READY_WITHIN_S, Cluster, Node, kill
from promises.faults import Fault

from . import clients
from .graph import Meters

WIPES = 8


def _can_lose(cluster: Cluster) -> int:
    """The least that any node says, since one may not yet have heard of the last loss."""
    return min(cluster.session.ask(node.http, "/v1/status")[1].get("can_lose") or 0 for node in cluster.nodes)


def _wipe_as_allowed(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """Takes those that have had their disks longest, so that no first copy is left."""
    for _ in range(WIPES):
        deadline = time.monotonic() + READY_WITHIN_S
        while not (count := _can_lose(cluster)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"can_lose has been 0 for {READY_WITHIN_S} s")
            time.sleep(0.02)
        wiped, nodes = nodes[:count], nodes[count:] + nodes[:count]
        kill(wiped)
        for node in wiped:
            shutil.rmtree(node.folder)
            node.start()
            cluster.session.record.add("wiped", node=node.name)
        _drop_pages(cluster, nodes, rng)


def _drop_pages(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    for node in nodes:
        shutil.rmtree(node.folder / "pages", ignore_errors=True)


def _copy_disks(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    for node in nodes:
        faults.copy_disk(node)


def _cold_start(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
    """No cache is left to make up for a stripe that a minority took with it."""
    kill(nodes)
    _drop_pages(cluster, nodes, rng)
    for node in rng.sample(nodes, (len(nodes) - 1) // 2):
        shutil.rmtree(node.folder)
    for node in nodes:
        node.start()


def _restart_as(program: Path, share: float) -> faults.Harm:
    """The steps of docs/upgrades.md."""

    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        for node in nodes[: round(len(nodes) * share)]:
            if node.command[0] != str(program):
                assert node.process
                node.signal(signal.SIGTERM)
                node.process.wait(READY_WITHIN_S)
                node.command[0] = str(program)
                node.start()
                cluster.session.command("status", "--wait", nodes=[node.http])

    return harm


def _finish(program: Path) -> faults.Harm:
    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        session, before = cluster.session, max(cluster.session.waves)
        is_early = any(node.command[0] != str(program) for node in cluster.nodes)
        is_refused = is_early and session.is_refused("cannot go to version", "upgrade", "finish")
        session.record.expect("upgrade", "whether `upgrade finish` is refused", is_refused, is_early)
        if not is_early:
            session.program = program
            session.command("upgrade", "finish")
            session.record.add("finished", before=before, after=clients.ask(session, "read", signals="grid/*")["wave"])

    return harm


def _one_copy_differs(meters: Meters) -> faults.Harm:
    def harm(cluster: Cluster, nodes: list[Node], rng: random.Random) -> None:
        writer = f"dissenter-{rng.random()}"
        for seq, key in enumerate(rng.sample(meters.keys, 20), 1):
            clients.write(cluster.session, writer, seq, [{"source": "signed", "key": key, "value": -seq}])
            clients.ask(cluster.session, "read", [cluster.nodes[0].http], signals="odd")

    return harm


def all_faults(meters: Meters, present: Path, following: Path) -> dict[str, Fault]:
    return faults.FAULTS | {
        "wipe-as-allowed": Fault(faults.everyone, _wipe_as_allowed),
        "drop-pages": Fault(faults.everyone, _drop_pages),
        "copy-disks": Fault(faults.everyone, _copy_disks),
        "cold-start": Fault(faults.everyone, _cold_start, may_stall=True),
        "one-copy-differs": Fault(faults.everyone, _one_copy_differs(meters)),
        "upgrade-most": Fault(faults.everyone, _restart_as(following, 0.6)),
        "upgrade-all": Fault(faults.everyone, _restart_as(following, 1)),
        "step-back": Fault(faults.everyone, _restart_as(present, 1)),
        "finish": Fault(faults.everyone, _finish(following)),
    }
