#!/usr/bin/env python3
"""Loads a history of readings, and prints what it takes on the disks, and what a reboot, a wipe and a drain write."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from run import DIRECT, HERE, Case, Json, cluster, get, play, write_workload

PATIENCE_S = 600
COUNTERS = {"log": "wavefront_disk_written_bytes_total", "cold": "wavefront_cold_written_bytes_total"}


def written(node: Json) -> dict[str, float]:
    with DIRECT.open(f"http://{node['http']}/metrics") as answer:
        values = dict(line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line[0] != "#")
    return {kind: float(values.get(name, 0)) for kind, name in COUNTERS.items()}


def is_whole(nodes: list[Json]) -> bool:
    try:
        statuses = [get(node, "status") for node in nodes]
    except OSError:
        return False
    replicas = [[it["replica"] for it in status["nodes"]] for status in statuses]
    owed = sum(status.get("storage", {}).get("repair_bytes", 0) for status in statuses)
    return all(row == [True] * len(nodes) for row in replicas) and owed == 0


def wait_until(test: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not test():
        if time.monotonic() > deadline:
            sys.exit(f"the cluster did not recover in {PATIENCE_S} s")
        time.sleep(0.1)


def stored(nodes: list[Json], readings: int) -> str:
    def size(pattern: str) -> int:
        return sum(path.stat().st_size for node in nodes for path in Path(node["dir"]).glob(pattern))

    sizes = {"log": size("*.segment"), "cold": size("cold/*"), "pages": size("pages/**/*")}
    return ", ".join(f"{kind} {size / 1e6:.0f} MB ({size / readings:.2f} a reading)" for kind, size in sizes.items())


def measure(name: str, nodes: list[Json], fault: Callable[[], Json | None]) -> None:
    """`fault` gives the node that it has restarted, whose counters begin anew."""
    before, start = {node["name"]: written(node) for node in nodes}, time.monotonic()
    if restarted := fault():
        before[restarted["name"]] = dict.fromkeys(COUNTERS, 0)
    wait_until(lambda: is_whole(nodes))
    took_s = time.monotonic() - start
    sums = {kind: sum(written(node)[kind] - before[node["name"]][kind] for node in nodes) for kind in COUNTERS}
    print(f"{name}: {took_s:.1f} s, wrote", ", ".join(f"{kind} {size / 1e6:.0f} MB" for kind, size in sums.items()))


def run(program: Path, case: Case, folder: Path, stack: ExitStack) -> None:
    write_workload(program, case, folder)
    nodes, readings = stack.enter_context(cluster(program, case, folder)), case.meters * case.days * 96
    print(play(program, case, folder).strip())
    sums = {kind: sum(written(node)[kind] for node in nodes) / readings for kind in COUNTERS}
    print("written for a reading:", ", ".join(f"{kind} {size:.2f}" for kind, size in sums.items()))
    time.sleep(2 * min(int(dict(it.split("=") for it in case.settings)["history_s"]), 30))
    print("at rest:", stored(nodes, readings))
    follower = next(node for node in nodes if node["name"] != get(node, "status")["leader"])

    def restart(is_wiped: bool) -> Json:
        os.kill(follower["pid"], signal.SIGKILL)
        time.sleep(1)
        # Without its anchors a node cannot prove its folder, just as after a reboot.
        Path(follower["dir"]).with_suffix(".anchor").unlink()
        if is_wiped:
            shutil.rmtree(follower["dir"])
        child = subprocess.Popen(follower["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        stack.enter_context(child)
        stack.callback(child.terminate)
        follower["pid"] = child.pid
        return follower

    def drain() -> None:
        command = [str(program), "drain", follower["name"], f"--dir={folder}/grid"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    measure("reboot", nodes, lambda: restart(is_wiped=False))
    measure("wipe", nodes, lambda: restart(is_wiped=True))
    nodes.remove(follower)
    measure("drain", nodes, drain)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("changes", nargs="*", metavar="KEY=VALUE", help="of the case `national`, or of the settings")
    parser.add_argument("--bin", type=Path, default=HERE.parent / "target/release/wavefront")
    parser.add_argument("--dir", type=Path, help="on the disk to be measured [default: the temporary folder]")
    args = parser.parse_args()
    case = Case.parse(",".join(["national,storm=0,history_s=10,flags=--phases=history", *args.changes]))
    with tempfile.TemporaryDirectory(prefix="wavefront-", dir=args.dir) as folder, ExitStack() as stack:
        run(args.bin, case, Path(folder), stack)


if __name__ == "__main__":
    main()
