#!/usr/bin/env python3
"""Runs cases from cases.toml, each on a fresh local cluster, and prints one line for each, or for each phase."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
CASES = tomllib.loads((HERE / "cases.toml").read_text())
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Json = dict[str, Any]
# Each takes its own number.
EDITS: dict[str, Callable[[int], Json]] = {
    "retune": lambda nth: {"retune": [{"name": "limit", "params": {"on_above": 10**18 + 1 + nth}}]},
    "add": lambda nth: {"sources": [{"name": f"new/{nth}"}]},
}
EDIT_PAUSE_S = 5


@dataclass
class Case:
    shape: str = "halvard"
    scale: float = 1.0
    load: float = 1.0
    nodes: int = 5
    example: str = ""  # the example program that the nodes run, for its kinds
    delay: str = ""  # of the links, in ms
    pin: int = 0  # cores for each node; with 0 they share all
    seconds: int = 10
    rate: float = -1.0  # of the first stream, if not the storm's; with 0 the cluster is idle
    batch: int = 0  # of the first stream, if not the storm's
    hot: float = 0.0  # the rate of Halvard's hot source, if not the storm's
    dated: int = 0  # with 1, every update carries the time of its reading
    after: int = 0  # seconds of the plain storm at the end
    resume: int = 0  # with 1, a snapshot and a resume are timed after the run
    tls: int = 0  # with 1, TLS and tokens
    bills: int = 0  # so many plain meters with a bill each, in place of the shape
    meters: int = 0  # with the shape "national"
    days: int = 0
    storm: int = 1  # with 0, the national load runs alone
    edit: str = ""  # one of EDITS, which is made every few seconds
    flags: str = ""  # for `wavefront bench`
    settings: list[str] = field(default_factory=list)

    @classmethod
    def parse(cls, text: str) -> "Case":
        name, *changes = text.split(",")
        if name not in CASES:
            sys.exit(f"there is no case {name!r}: choose from {', '.join(CASES)}")
        case = cls(**CASES[name])
        for change in changes:
            key, _, value = change.partition("=")
            if key == "flags":
                case.flags += f" {value}"
            elif hasattr(cls, key):
                setattr(case, key, type(getattr(cls, key))(value))
            else:
                case.settings = [*case.settings, change]
        return case


def write_bills(meters: int, folder: Path) -> None:
    """Puts a plain bill for each meter in the place of Halvard's graph, and keeps the first stream of its storm."""
    sources: list[Json] = [{"name": "price", "initial": 10}]
    sources += [{"name": f"meter/{at}", "merge": "last", "initial": 0} for at in range(meters)]
    reactors: list[Json] = [
        {"name": f"bill/{at}", "kind": "bill", "inputs": ["price", f"meter/{at}"]} for at in range(meters)
    ]
    for group, first in enumerate(range(0, meters, 200)):
        bills = [f"bill/{at}" for at in range(first, min(first + 200, meters))]
        reactors.append({"name": f"group/{group}", "kind": "sum", "inputs": bills})
    never = {"on_above": 10**18, "off_below": 10**18}
    reactors.append({"name": "limit", "kind": "threshold", "inputs": ["group/0"], "params": never})
    (folder / "graph.json").write_text(json.dumps({"sources": sources, "reactors": reactors}))
    traffic = json.loads((folder / "storm.json").read_text())
    stream = traffic["streams"][0] | {"sources": "meter/*", "zipf": 0, "keys": 1}
    (folder / "storm.json").write_text(json.dumps(traffic | {"streams": [stream], "sinks": ["group/*"]}))


def write_workload(program: Path, case: Case, folder: Path) -> Json:
    size = [f"--scale={case.scale}", f"--load={case.load}", f"--seconds={case.seconds}"]
    size += [f"--meters={case.meters}", f"--days={case.days}"] if case.meters else []
    subprocess.run([program, "generate", case.shape, folder, *size], check=True, stdout=subprocess.DEVNULL)
    if case.bills:
        write_bills(case.bills, folder)
    traffic: Json = json.loads((folder / "storm.json").read_text())
    streams = traffic["streams"]
    for stream in streams if case.after else []:
        stream["phases"].append(stream["phases"][-1] | {"seconds": case.after})
    for stream in streams if case.dated else []:
        stream["dated"] = True
    if case.rate > 0:
        streams[0]["phases"][0]["rate"] = case.rate
    if case.batch:
        streams[0]["batch"] = case.batch
    if case.hot:
        streams[1]["phases"][0]["rate"] = case.hot
    (folder / "storm.json").write_text(json.dumps(traffic))
    return traffic


@contextmanager
def cluster(program: Path, case: Case, folder: Path) -> Iterator[list[Json]]:
    command = [str(program), "up", f"--nodes={case.nodes}", f"--graph={folder}/graph.json", f"--dir={folder}/grid"]
    command += [f"--set={setting}" for setting in case.settings]
    command += [f"--link-delay-ms={case.delay}"] if case.delay else []
    command += ["--tls"] if case.tls else []
    with (folder / "up.log").open("w") as log, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as up:
        try:
            if not (up.stdout and up.stdout.readline()):
                sys.exit(f"the cluster did not start: {(folder / 'up.log').read_text()}")
            yield json.loads((folder / "grid/cluster.json").read_text())["nodes"]
        finally:
            up.terminate()


def pin(nodes: list[Json], cores_each: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < len(nodes) * cores_each:
        sys.exit(f"this case needs {len(nodes) * cores_each} cores")
    for at, node in enumerate(nodes):
        own = ",".join(map(str, cores[at * cores_each : (at + 1) * cores_each]))
        subprocess.run(["taskset", "-apc", own, str(node["pid"])], check=True, stdout=subprocess.DEVNULL)


def get(node: Json, path: str) -> Json:
    with DIRECT.open(f"http://{node['http']}/v1/{path}") as answer:
        body: Json = json.load(answer)
        return body


def measure_idle(nodes: list[Json], seconds: int) -> str:
    before, start = [get(node, "status") for node in nodes], time.monotonic()
    time.sleep(seconds)
    elapsed, after = time.monotonic() - start, [get(node, "status") for node in nodes]
    cores = sum(new["cpu_s"] - old["cpu_s"] for old, new in zip(before, after)) / elapsed
    sizes = sorted(status["resident_bytes"] // 10**6 for status in after)
    return f"cores {cores:.2f} MB median {sizes[len(sizes) // 2]} most {sizes[-1]}"


def measure_resume(node: Json, patterns: list[str]) -> str:
    start = time.monotonic()
    last = get(node, "read?signals=*")["wave"]
    snapshot_s, first, start = time.monotonic() - start, get(node, "status")["history_wave"], time.monotonic()
    query = f"signals={','.join(patterns)}&after={first}&empty=true"
    with DIRECT.open(f"http://{node['http']}/v1/subscribe?{query}") as events:
        next(line for line in events if line.startswith(b"id:") and int(line[3:]) >= last)
    return f" snapshot {snapshot_s * 1e3:.0f}ms resume {last - first} waves {time.monotonic() - start:.1f}s"


def make_edits(node: Json, case: Case) -> str:
    """Begins with the traffic, which the bench may take long to prepare."""
    while get(node, "read?signals=group/0")["values"]["group/0"] == 0:
        time.sleep(0.2)
    end, took_s = time.monotonic() + case.seconds - EDIT_PAUSE_S, list[float]()
    while time.monotonic() + EDIT_PAUSE_S < end:
        time.sleep(EDIT_PAUSE_S)
        body, start = json.dumps({"edit": EDITS[case.edit](len(took_s))}).encode(), time.monotonic()
        request = urllib.request.Request(f"http://{node['http']}/v1/graph", body, {"Content-Type": "application/json"})
        DIRECT.open(request).close()
        took_s.append(time.monotonic() - start)
    return f" edits {len(took_s)} in force after {max(took_s, default=0):.2f}s"


def loopback_bytes() -> int:
    return int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text())


def disk_bytes(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.glob("grid/**/*") if path.is_file())


def summary(report: Json, case: Case) -> str:
    latency = report["latency_ms"]
    line = f"{report['updates_per_s'] / 1e6:.3g}M/s p50 {latency['p50']:.1f} p99 {latency['p99']:.1f}"
    line += f" max {latency['max']:.0f} ack99 {report['acknowledgement_ms']['p99']:.1f} waves {report['waves_per_s']}"
    line += f" cores {report['cores']:.1f}+{report['bench_cores']:.1f}"
    line += f" MB {max(node['memory_mb'] for node in report['nodes'])}"
    if refused := report["retries"]["overloaded"]:
        line += f" 429s {refused} after-ack {report['sink_lag_max_ms']:.0f}"
    if others := report.get("subscribers_latency_ms"):
        line += f" others99 {others['p99']:.3g}"
    if crowd := report.get("crowd"):
        line += f" crowd99 {crowd['latency_ms']['p99']:.3g}"
    if reads := report.get("reads"):
        line += f" reads/s {reads['per_s']} read99 {reads['latency_ms']['p99']:.3g} refused {reads['refused']}"
    if back := report.get("returning"):
        before, meanwhile = back["live_before_ms"]["p99"], back["live_meanwhile_ms"]["p99"]
        line += f" caught-up {back['caught_up_s'][1]:.1f} s live99 {before:.3g} then {meanwhile:.3g}"
    if fault := report.get("fault"):
        line += f" wait {fault['longest_wait_ms']:.0f} ({fault['reactors']} reactors)"
    if "--timeline" in case.flags:
        timeline, step = report["timeline"], max(1, case.seconds // 6)
        shown = timeline[step - 1 : case.seconds : step] + timeline[case.seconds :]
        line += " second:M/s,p99,MB" + "".join(
            f" {it['from_s']}:{it['updates'] / 1e6:.3g},{it['latency_ms']['p99']:.0f},{it.get('memory_mb_max')}"
            for it in shown
        )
    return line if report["verified"] else f"{line} UNVERIFIED {report.get('problem', '')}"


def phase_summary(phase: Json) -> str:
    line = f"  {phase['name']:<18}{phase['seconds']:.1f}s cpu {phase['cpu_s']:.1f}s"
    line += f" MB {phase['memory_mb']} disk {phase['disk_mb']}"
    if phase["readings"]:
        line += f" {phase['readings_per_s'] / 1e6:.3g}M/s ns {phase['ns_per_reading']}"
    for name, spread in phase.items():
        if name.endswith("_ms"):
            line += f" {name.removesuffix('_ms')} p99 {spread['p99']:.1f} max {spread['max']:.0f}"
    return line


def national_summary(report: Json) -> str:
    verdict = "verified" if report["verified"] else f"UNVERIFIED {report.get('problem', '')}"
    return "\n".join(["", *map(phase_summary, report["phases"]), f"  {verdict}"])


def play(program: Path, case: Case, folder: Path) -> str:
    sent, stored = loopback_bytes(), disk_bytes(folder)
    command = [str(program), "bench", "--json", f"--dir={folder}/grid"]
    command += [f"--traffic={folder}/storm.json"] if case.storm else []
    command += [f"--national={folder}/national.json"] if case.meters else []
    done = subprocess.run(command + case.flags.split(), capture_output=True, text=True, check=False)
    if not done.stdout:
        return f"FAILED {done.stderr.strip()}"
    if case.meters:
        return national_summary(json.loads(done.stdout))
    net, disk = (loopback_bytes() - sent) / case.seconds, (disk_bytes(folder) - stored) / case.seconds
    return f"{summary(json.loads(done.stdout), case)} MB/s net {net / 1e6:.0f} disk {disk / 1e6:.0f}"


def run(case: Case, program: Path, nodes_program: Path, folder: Path) -> str:
    traffic = write_workload(program, case, folder)
    nodes_program = nodes_program.parent / "examples" / case.example if case.example else nodes_program
    start = time.monotonic()
    with ThreadPoolExecutor() as pool, cluster(nodes_program, case, folder) as nodes:
        start_s = time.monotonic() - start
        if case.pin:
            pin(nodes, case.pin)
        time.sleep(1 + case.nodes / 50)  # Cells are still being spread.
        edits = pool.submit(make_edits, nodes[-1], case) if case.edit else None
        line = measure_idle(nodes, case.seconds) if case.rate == 0 else play(program, case, folder)
        line += edits.result(timeout=120) if edits else ""
        line += measure_resume(nodes[-1], traffic["sinks"]) if case.resume else ""
        terms = sum(log.read_text().count("elected") for log in folder.glob("grid/logs/*"))
    return f"{line} up {start_s:.1f}s" + (f" elections {terms - 1}" if terms > 1 else "")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"Cases: {', '.join(CASES)}.")
    parser.add_argument("cases", nargs="+", metavar="CASE[,KEY=VALUE...]")
    parser.add_argument("--bin", type=Path, default=HERE.parent / "target/release/wavefront")
    parser.add_argument("--nodes-bin", type=Path, help="another build for the nodes")
    parser.add_argument("--dir", type=Path, help="on the disk to be measured [default: the temporary folder]")
    args = parser.parse_args()
    for text, case in [(text, Case.parse(text)) for text in args.cases]:
        with tempfile.TemporaryDirectory(prefix="wavefront-", dir=args.dir) as folder:
            print(f"{text}: {run(case, args.bin, args.nodes_bin or args.bin, Path(folder))}", flush=True)
        os.sync()  # The next case should not wait for this one's files to be deleted.


if __name__ == "__main__":
    main()
