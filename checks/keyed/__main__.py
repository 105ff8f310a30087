"""Bills keyed meters through faults and an upgrade, and checks all that clients get against a model of its own."""

import argparse
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from promises import faults, links, timing
from promises.cluster import GROUPS, Cluster
from promises.record import load
from promises.report import Verdict, conclude
from promises.session import Session
from promises.workload import Load

from . import tamper
from .drive import drive
from .faults import all_faults
from .graph import QUARTER_MS, Meters, graph
from .safety import Judge

SMALL_CACHES = ("page_memory_bytes=4000000", "stripe_bytes=1000000")
"""So that most readings are cold at this size."""
FAULTS = (
    *("kill-leader", "kill-minority", "pause-leader", "pause-minority", "cut-leader", "cut-minority", "cut-links"),
    *("wipe-minority", "old-minority", "flip-minority", "fill-minority", "join-and-drain", "flurry", "drop-pages"),
    *("kill-everyone", "strand-majority", "reboot-everyone", "wipe-as-allowed", "wipe-as-allowed"),
)
UPGRADE = ("upgrade-most", "finish", "upgrade-all", "step-back", "upgrade-most")


def _schedule(rng: random.Random) -> list[str]:
    """The steps of the upgrade keep their order, so the faults meet every mix of releases."""
    names = rng.sample(FAULTS, len(FAULTS))
    for place, step in enumerate(UPGRADE):
        names.insert(2 + 3 * place, step)
    names[-5:-5] = ["upgrade-all", "finish"]
    return ["kill-any", "one-copy-differs", "copy-disks", *names, "cold-start"]


def _record(options: argparse.Namespace, folder: Path) -> None:
    meters = Meters(options.seed, options.meters, options.days, int(time.time() * 1000) // QUARTER_MS * QUARTER_MS)
    session = Session(options.program, folder, [], None, options.seed, Load())
    rng, known = session.rng("faults"), all_faults(meters, options.program, options.next)
    names = options.faults or _schedule(rng)
    if can_cut := any(known[name].needs_root for name in names):
        links.enter_namespace()
        links.mark_connections(GROUPS)
    (folder / "graph.json").write_text(json.dumps(graph(meters)))
    flags = [word for setting in options.set for word in ("--set", setting)]
    try:
        with closing(Cluster(session, "checked", 29000, flags, can_cut)) as cluster:
            cluster.found(options.nodes, "--graph", str(folder / "graph.json"))
            session.addresses = cluster.addresses()
            for node in cluster.nodes:
                faults.copy_disk(node)
            drive(session, meters, names, lambda name: faults.inject(cluster, name, known[name], rng))
    except (TimeoutError, RuntimeError, subprocess.TimeoutExpired) as error:
        session.record.expect("recovers", "the run", str(error))
    finally:
        session.close()
        session.record.close()


def _judge(path: Path, forge: bool) -> Verdict:
    judge = Judge(record := load(path))
    broken = list(judge.violations())
    counts = {kind: len(record[kind]) for kind in ("fault", "sent", "frame", "read", "series", "edit", "restored")}
    counts["stripes"] = sum(it["stripes"] for it in record["storage"])
    broken += [("coverage", f"the record has no {kind}") for kind, count in counts.items() if not count]
    counts |= {kind: len(record[kind]) for kind in ("wiped", "withheld", "finished")} | judge.compared
    lines = ["checked: " + ", ".join(f"{count} {kind}" for kind, count in counts.items())]
    found = dict(tamper.forgeries(path)) if forge and not broken else {}
    figures = list(timing.figures(record, ("rust/1", "python/1", "sums/1")))
    return conclude(str(judge.meters), lines, record, broken, found, figures)


def main() -> int:
    parser = argparse.ArgumentParser("checks/run-keyed", description=__doc__)
    add = parser.add_argument
    add("--program", type=Path, required=True, help="the build of checks/program")
    add("--next", type=Path, required=True, help="the same with the feature next-release")
    add("--seed", type=int, default=1, help="fixes the traffic and the faults' order and draws, not the timing")
    add("--nodes", type=int, default=5)
    add("--meters", type=int, default=500)
    add("--days", type=int, default=100)
    add("--set", nargs="*", default=SMALL_CACHES, metavar="KEY=VALUE", help="the nodes' settings")
    add("--faults", nargs="+", help="in this order, in place of all")
    add("--forge", action="store_true", help="also show that forgeries of the record are found")
    add("--judge", type=Path, metavar="RECORD", help="only judge a record that was kept")
    options = parser.parse_args()
    if options.judge:
        return _judge(options.judge, options.forge)
    folder = Path(tempfile.mkdtemp(prefix=f"keyed-{options.seed}-"))
    _record(options, folder)
    verdict = _judge(folder / "record.jsonl", options.forge)
    if verdict == Verdict.HELD:
        shutil.rmtree(folder)
    else:
        print(f"  the record and the nodes' logs are in {folder}")
    return verdict


sys.exit(main())
