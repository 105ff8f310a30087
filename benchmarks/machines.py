#!/usr/bin/env python3
"""Shows where the time of a cluster's machines went in each phase of a national load."""

import argparse
import bisect
import itertools
import json
import lzma
import os
import re
import statistics
import sys
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

Counts = dict[str, float]

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
OWN_GAUGES = ("leader", "hosted_cells", "state_bytes", "process_resident_memory_bytes")
GAUGES = (*OWN_GAUGES, "saved_wave", "checkpoint_wave", "output_age_seconds", "nodes_spare", "nodes_up")
# The threads that run reactors, replays and checkpoints. One that gets a long job ends with it.
WORKERS = ("run:reactors", "run:background", "run:ended")
# A machine has finished a phase once it has done this share of that phase's work.
FINISHED = 0.95


def added(parts: Iterable[Counts]) -> Counts:
    total: Counts = defaultdict(float)
    for part in parts:
        for name, value in part.items():
            total[name] += value
    return total


def machine_counters() -> Counts:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(STATES)]
    counts = {f"cpu:{state}": int(count) * TICK_S for state, count in zip(STATES, ticks, strict=True)}
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disks = [disk for disk in disks if Path(f"/sys/block/{disk[2]}/device").exists()]
    counts["disk:written"] = sum(int(disk[9]) for disk in disks) * SECTOR_BYTES
    counts["disk:busy"] = sum(int(disk[12]) for disk in disks) / 1e3
    return counts


def thread_counters(pid: str) -> Iterator[tuple[tuple[str, str], float]]:
    """The seconds that each thread has run, and has waited for a processor."""
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name, (run_ns, wait_ns, _) = (task / "comm").read_text().strip(), (task / "schedstat").read_text().split()
        except OSError:
            continue
        yield (task.name, f"run:{name}"), int(run_ns) / 1e9
        yield (task.name, f"queued:{name}"), int(wait_ns) / 1e9


def process_seconds(pid: str) -> float | None:
    """With the threads that have ended. The clock's id is the one that `clock_getcpuclockid` gives."""
    try:
        return time.clock_gettime(~int(pid) << 3 | 2)
    except OSError:
        return None


def node_metrics(http: str) -> Counts:
    try:
        with DIRECT.open(f"http://{http}/metrics", timeout=0.5) as answer:
            lines = [line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line[0] != "#"]
    except OSError:
        return {}
    return {re.sub(r'^wavefront_|\w+="|"', "", name): float(value) for name, value in lines if "_bucket" not in name}


def sample(pids: list[str], http: str) -> None:
    """Prints each second's growth of the counters, and the gauges, until the nodes end."""
    last: dict[tuple[str, str], float] = {}
    while True:
        at, metrics = time.time(), node_metrics(http)
        spent = {pid: seconds for pid in pids if (seconds := process_seconds(pid)) is not None}
        if not spent:
            return
        totals = {name: value for name, value in metrics.items() if re.search(r"_(total|sum|count)\b", name)}
        now = {("", name): value for name, value in (machine_counters() | totals).items()}
        for pid, seconds in spent.items():
            now |= dict(thread_counters(pid)) | {(pid, "process"): seconds}
        grown: Counts = defaultdict(float)
        for key, value in now.items():
            grown[key[1]] += value - last.get(key, 0)
        if last:
            grown["run:ended"] = grown.pop("process") - sum(it for name, it in grown.items() if name.startswith("run:"))
            gauges = {name: metrics[name] for name in GAUGES if name in metrics}
            grown = {name: round(value, 3) for name, value in grown.items() if value >= 0.0005}
            print(json.dumps({"at": round(at, 2), "grown": grown, "gauges": gauges}), flush=True)
        last |= now
        time.sleep(1 - time.time() % 1)


def stamp() -> None:
    for line in sys.stdin:
        print(f"{time.time():.2f} {line}", end="", flush=True)


@dataclass
class Machine:
    name: str
    seconds: list[tuple[float, Counts]]
    # The seconds in which it led, with their gauges.
    led: list[tuple[float, Counts, Counts]]

    @classmethod
    def read(cls, path: Path) -> "Machine":
        text = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        # The last line is empty, or was cut short.
        rows = [json.loads(line) for line in text.split(b"\n")[:-1]]
        led = [(row["at"], row["grown"], row["gauges"]) for row in rows if row["gauges"].get("leader")]
        return cls(path.name.split(".")[0], [(row["at"], row["grown"]) for row in rows], led)

    def within(self, start: float, end: float) -> list[tuple[float, Counts]]:
        return [(at, grown) for at, grown in self.seconds if start < at - 0.5 <= end]

    def total(self, start: float, end: float) -> Counts:
        return added(grown for _, grown in self.within(start, end))

    def finish(self, start: float, end: float) -> tuple[float, float]:
        """When it had finished, and its seconds of work. That leaves out the other traffic: a quiet second's work."""
        work = [(at, sum(grown.get(name, 0) for name in WORKERS)) for at, grown in self.within(start, end)]
        every = sorted(sum(grown.get(name, 0) for name in WORKERS) for _, grown in self.seconds)
        work = [(at, max(0, spent - every[len(every) // 10])) for at, spent in work]
        left = whole = sum(spent for _, spent in work)
        for at, spent in work:
            left -= spent
            if left <= whole * (1 - FINISHED):
                return min(at, end) - start, whole
        return 0, 0


def processor_seconds(counts: Counts) -> float:
    return sum(counts[f"cpu:{state}"] for state in STATES)


def shares(counts: Counts) -> Counts:
    """Of the processors' time. Messages take what is left: the node's own thread, clients, and the kernel's network."""
    known = {
        "computing": sum(counts[name] for name in WORKERS),
        "disk": counts["cpu:iowait"] + sum(it for name, it in counts.items() if re.match("run:(disk|page)", name)),
        "taken by the host": counts["cpu:steal"],
        "idle": counts["cpu:idle"],
    }
    whole = processor_seconds(counts)
    return {name: seconds / whole for name, seconds in (known | {"messages": whole - sum(known.values())}).items()}


def listed(fractions: Counts) -> str:
    return ", ".join(f"{name} {fraction:.0%}" for name, fraction in fractions.items())


def describe_leaders(start: float, end: float, machines: list[Machine]) -> None:
    led = sorted((second for machine in machines for second in machine.led), key=lambda it: it[0])
    waves = list(itertools.accumulate((gauges["saved_wave"] for _, _, gauges in led), max))
    within = [second for second in led if start < second[0] - 0.5 <= end]
    if not within:
        return
    # A checkpoint is as old as its wave, which the first sample that has it saved dates to within a second.
    ages = [at - led[bisect.bisect_left(waves, it["checkpoint_wave"], hi=len(led) - 1)][0] for at, _, it in within]
    spare = [gauges["nodes_spare"] for _, _, gauges in within]
    elections = sum(machine.total(start, end)["events_total{elected}"] for machine in machines)
    print(f"  the checkpoint's age: {statistics.median(ages):.0f} s, at most {max(ages):.0f}.", end=" ")
    print(f"can_lose: {statistics.median(spare):.0f}, at least {min(spare):.0f}. {elections:.0f} elections")
    load = added(grown for _, grown, _ in within)
    thread = load["run:node"] / processor_seconds(load)
    sent = load["peer_sent_bytes_total"] / len(within) / 1e6
    print(f"  the leader: {listed(shares(load))}. Its node's thread ran for {thread:.0%}, and sent {sent:.1f} MB/s")


def describe(name: str, start: float, end: float, machines: list[Machine]) -> None:
    machines = [machine for machine in machines if machine.within(start, end)]
    if not machines:
        return
    ends = sorted(((*machine.finish(start, end), machine) for machine in machines), key=lambda it: it[:2])
    half, most, last = (ends[round(share * (len(ends) - 1))][0] for share in (0.5, 0.9, 1))
    print(f"\n{name}: {end - start:.1f} s. Half had finished at {half:.0f} s, 90% at {most:.0f}, all at {last:.0f}")
    early = added(machine.total(start, start + most + 0.5) for machine in machines)
    if processor_seconds(early):
        queued = early["queued:node"] / processor_seconds(early)
        print(f"  until 90%: {listed(shares(early))}. The node's thread was queued for {queued:.0%}")
    whole = added(machine.total(start, end) for machine in machines)
    gb = [whole[key] / 1e9 for key in ("peer_sent_bytes_total", "disk_written_bytes_total", "disk:written")]
    print("  in all: {:.1f} GB sent, {:.1f} GB logged, {:.1f} GB written to devices,".format(*gb), end=" ")
    print(f"{whole['disk_sync_duration_seconds_count']:.0f} syncs")
    events = sorted((it for it in whole.items() if it[0].startswith(("events", "refusals"))), key=lambda it: -it[1])
    print("  events:", ", ".join(f"{key.split('{')[1][:-1]} {count:.0f}" for key, count in events))
    describe_leaders(start, end, machines)
    print(f"  the median machine computed for {statistics.median(work for _, work, _ in ends):.1f} s")
    for title, chosen in (("busiest", sorted(ends, key=lambda it: it[1])[-3:]), ("last", ends[-2:])):
        for at, work, machine in reversed(chosen):
            own = listed(shares(machine.total(start, end)))
            print(f"  {title}: {machine.name} computed for {work:.1f} s, until {at:.0f}; {own}")


def summarize(log: Path, samples: list[Path]) -> None:
    machines = [Machine.read(path) for path in samples]
    # The report at the end tells each phase again.
    text = log.read_text().split("checking every key")[0]
    for at, name, seconds in re.findall(r"^([\d.]+) (\w+) +([\d.]+) s \(", text, re.MULTILINE):
        describe(name, float(at) - float(seconds), float(at), machines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("sample", help="on each machine, print what it and its node did in each second")
    command.add_argument("pids", type=lambda text: text.split(","), help="of the machine's nodes, with commas")
    command.add_argument("http", help="the client address of the node whose metrics to take")
    command.set_defaults(run=sample)
    commands.add_parser("stamp", help="put the time before each line of the benchmark's log").set_defaults(run=stamp)
    command = commands.add_parser("summarize", help="sum the samples up for each phase in that log")
    command.add_argument("log", type=Path)
    command.add_argument("samples", type=Path, nargs="+")
    command.set_defaults(run=summarize)
    arguments = vars(parser.parse_args())
    arguments.pop("run")(**arguments)


if __name__ == "__main__":
    main()
