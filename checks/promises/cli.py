"""Records what clients send and get back while nodes fail, and checks it against docs/guarantees.md."""

import argparse
import json
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from . import faults, links
from .cluster import GROUPS, Cluster, own_host
from .drive import drive
from .report import Verdict, judge
from .session import Session
from .workload import Load


@dataclass(frozen=True)
class Case:
    nodes: int
    flags: tuple[str, ...] = ()
    tls: bool = False
    faults: tuple[str, ...] = tuple(name for name, fault in faults.FAULTS.items() if not fault.needs_root)
    load: Load = Load()  # noqa: RUF009 (it is frozen)


_SMALL_BLOBS = (
    *("--set", "blob_bytes=30000", "--set", "cell_state_bytes=2000000", "--set", "segment_bytes=1000000"),
    *("--set", "busy_writers=8", "--set", "bookmarks_max=8", "--set", "history_memory_bytes=500000"),
)
CASES = {
    "plain": Case(5),
    "tls": Case(3, tls=True),
    "large": Case(9, ("--set", "ingest_shards=2", "--set", "relay_from_nodes=1", "--link-delay-ms", "1..50")),
    "bulky": Case(5, ("--set", "bulky_block_bytes=200", "--set", "large_state_bytes=64"), tls=True),
    "wide": Case(
        15,
        faults=(
            "pause-neighbours",
            "pause-neighbours",
            "pause-minority",
            "kill-minority",
            "wipe-minority",
            "join-and-drain",
            "kill-everyone",
        ),
        load=Load(padding=20_000),
    ),
    "flooded": Case(
        5,
        ("--set", "queue_bytes=2000", "--set", "reactor_timeout_ms=20000"),
        faults=("kill-leader", "pause-leader", "wipe-minority", "kill-everyone", "strand-majority", "flurry"),
        load=Load(flood=True),
    ),
    "tables": Case(5, _SMALL_BLOBS, load=Load(books=True)),
    "tables-large": Case(9, (*_SMALL_BLOBS, "--link-delay-ms", "1..50"), load=Load(books=True)),
    "evicting": Case(
        5, ("--set", "evict_after_s=2", "--set", "segment_bytes=200000", "--set", "history_memory_bytes=50000")
    ),
    "cut": Case(5, faults=("cut-leader", "cut-minority", "cut-links", "skew-minority", "restart-beside-dead") * 3),
    "zones": Case(
        24,
        ("--set", "relay_from_nodes=1", "--link-delay-ms", "1..50", "--set", "old_images_max=9"),
        faults=(
            *("kill-leader", "kill-roots", "pause-roots", "cut-roots", "wipe-leader-and-roots", "kill-zone"),
            *("cut-minority", "old-minority", "restart-beside-dead", "reboot-everyone", "twins-differ"),
        ),
    ),
    "short": Case(3, tls=True, faults=("kill-leader", "kill-everyone", "restart-beside-dead", "twins-differ")),
}
DEFAULT_CASES = ["plain", "tls", "large", "bulky", "wide", "flooded"]


def prepare(program: Path, folder: Path, hosts: str | None, load: Load) -> None:
    """Writes the graph, and with `hosts` the keys."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "graph.json").write_text(json.dumps(load.graph(0)))
    if hosts:

        def keys(verb: str, *arguments: str) -> bytes:
            line = [str(program), "keys", verb, str(folder / "keys"), *arguments]
            return subprocess.run(line, check=True, capture_output=True).stdout

        keys("new", "--hosts", hosts)
        (folder / "keys/narrow.token").write_bytes(keys("token", "narrow", "--write", "in/tx/1*", "--read", "grid/*"))
        (folder / "keys/revoked.token").write_bytes(keys("token", "revoked", "--admin"))
        keys("revoke", "revoked")


def _record_locally(session: Session, case: Case, names: list[str]) -> None:
    rng = session.rng(f"faults {case.nodes}")
    rng.shuffle(names)
    if can_cut := any(faults.FAULTS[name].needs_root for name in names):
        links.enter_namespace()
        links.mark_connections(GROUPS)
    with closing(Cluster(session, "checked", 29000, case.flags, can_cut)) as cluster:
        cluster.found(case.nodes, "--graph", str(session.folder / "graph.json"))
        session.addresses = cluster.addresses()
        for node in cluster.nodes:
            faults.copy_disk(node)

        def inject_all() -> None:
            for name in names:
                faults.inject(cluster, name, faults.FAULTS[name], rng)
                if rng.random() < 0.5:
                    faults.copy_disk(rng.choice(cluster.nodes))

        drive(session, inject_all, 6 * len(names))


def run(name: str, options: argparse.Namespace) -> Verdict:
    folder = Path(tempfile.mkdtemp(prefix=f"promises-{name}-{options.seed}-"))
    case = CASES[name]
    keys = options.keys if options.attach else folder / "keys" if case.tls else None
    session = Session(options.program, folder, options.attach or [], keys, options.seed, case.load)
    try:
        if options.attach:
            drive(session, lambda: time.sleep(options.seconds), options.seconds)
        else:
            prepare(options.program, folder, own_host() if keys else None, case.load)
            _record_locally(session, case, options.faults or list(case.faults))
    except (TimeoutError, RuntimeError, subprocess.TimeoutExpired) as error:
        session.record.expect("recovers", "the run", str(error))
    finally:
        session.close()
        session.record.close()
    verdict = judge(f"{name}, seed {options.seed}", folder / "record.jsonl", options.forge)
    if verdict == Verdict.SLOW and options.safety_only:
        verdict = Verdict.HELD
    if verdict == Verdict.HELD:
        shutil.rmtree(folder)
    else:
        print(f"  the record and the nodes' logs are in {folder}", flush=True)
    return verdict


def main() -> int:
    def items(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser("checks/run", description=__doc__)
    add = parser.add_argument
    add("--program", type=Path, required=True, help="the build of checks/program")
    add("--seed", type=int, default=1, help="fixes the traffic and the faults' order and draws, not the timing")
    add(
        "--case",
        choices=CASES,
        nargs="+",
        default=DEFAULT_CASES,
        help="run side by side; --prepare and --attach take the load of the first",
    )
    add("--faults", choices=faults.FAULTS, nargs="+", help="in place of the case's own")
    add("--forge", action="store_true", help="also show that forgeries of the record are found")
    add("--safety-only", action="store_true", help="print the timings, but do not fail on them")
    add("--judge", type=Path, metavar="RECORD", help="only judge a record that was kept")
    add("--prepare", type=Path, metavar="DIR", help="only write the graph for --attach, and with --hosts the keys")
    add("--hosts", help="the nodes' hosts, separated by commas")
    add("--attach", type=items, metavar="HOST:PORT,…", help="check this new cluster, and inject no faults")
    add("--keys", type=Path, help="with --attach: the keys from --prepare")
    add("--seconds", type=float, default=120, help="with --attach: how long the load lasts")
    options = parser.parse_args()
    if options.prepare:
        prepare(options.program, options.prepare, options.hosts, CASES[options.case[0]].load)
        return 0
    if options.judge:
        return judge(str(options.judge), options.judge, options.forge)
    names = options.case[:1] if options.attach else options.case
    with ProcessPoolExecutor(len(names), max_tasks_per_child=1) as pool:
        verdicts = list(pool.map(run, names, [options] * len(names)))
    return min(filter(None, verdicts), default=Verdict.HELD)
