"""Times `import` of one day's quarter hours in several layouts, and `series` of them, and checks the total."""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

# The clocks of Oslo go back in this day.
TIMES = [datetime(2025, 10, 25, 22, tzinfo=UTC) + timedelta(minutes=15 * step) for step in range(96)]
STAMPS = [f"{moment:%FT%TZ}" for moment in TIMES]
GRAPH = {
    "keys": {"meter": {"expected": 200_000, "retain_days": 36_500}},
    "sources": [{"name": "wh", "per": "meter"}, {"name": "copy", "per": "meter"}]
    + [{"name": "plain", "merge": "sum_by_key"}, {"name": "events", "merge": "sum"}],
    "reactors": [
        {"name": "used", "kind": "total", "per": "meter", "inputs": ["wh", "copy"]},
        {"name": "all/keyed", "kind": "group_sum", "inputs": ["used"]},
        {"name": "all/plain", "kind": "total", "inputs": ["plain", "events"]},
    ],
}
NAMES = {"name": "meter/name", "per": "meter", "type": "name"}
Day = dict[int, bytes] | dict[str, bytes]


def by_meter(day: Day) -> Iterator[str]:
    yield "meter,time,value\n"
    for key, values in day.items():
        yield "".join([f"{key},{stamp},{value}\n" for stamp, value in zip(STAMPS, values, strict=True)])


def by_time(day: Day) -> Iterator[str]:
    yield "meter,time,value\n"
    for step, stamp in enumerate(STAMPS):
        yield "".join([f"{key},{stamp},{values[step]}\n" for key, values in day.items()])


def local(day: Day) -> Iterator[str]:
    yield "Meter;Time;Value;Unit;Status\r\n"
    stamps = [f"{moment.astimezone(ZoneInfo('Europe/Oslo')):%d.%m.%Y %R}" for moment in TIMES]
    for key, values in day.items():
        yield "".join([f'"NO{key}";{at};0,{value:03};kWh;OK\r\n' for at, value in zip(stamps, values, strict=True)])


def by_day(day: Day) -> Iterator[str]:
    yield f"meter,date,{','.join(f'{step // 4:02}:{step % 4 * 15:02}' for step in range(96))}\n"
    yield from (f"{key},2025-10-26,{','.join(map(str, values))}\n" for key, values in day.items())


def nem12(day: Day) -> Iterator[str]:
    yield "100,NEM12,202510270900,A,B\n"
    for key, values in day.items():
        yield f"200,N{key},E1,1,E1,N1,S1,Wh,15,\n300,20251026,{','.join(map(str, values))},A,,,,\n"
    yield "900\n"


def singles(day: Day) -> Iterator[str]:
    yield "meter,time,value\n"
    yield from (f"{key},{STAMPS[0]},{sum(values)}\n" for key, values in day.items())


def undated(day: Day) -> Iterator[str]:
    yield "meter,value\n"
    yield from ("".join([f"{key},{value}\n" for value in values]) for key, values in day.items())


LAYOUTS: dict[str, tuple[Callable[[Day], Iterator[str]], str]] = {
    "by-meter": (by_meter, "--source wh"),
    "by-time": (by_time, "--source wh"),
    "local": (local, "--source wh --hash-keys --unit Wh --time-zone Europe/Oslo"),
    "by-day": (by_day, "--source wh --time-zone UTC"),
    "nem12": (nem12, "--source wh --hash-keys --unit Wh"),
    "singles": (singles, "--source wh"),
    "plain": (by_meter, "--source plain"),
    "events": (by_meter, "--source events"),
    "undated": (undated, "--source events"),
}


def timed(title: str, command: list[str], folder: Path, rows: int) -> None:
    def nodes_s() -> float:
        nodes = json.loads((folder / "c/cluster.json").read_text())["nodes"]
        ticks = (Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13] for node in nodes)
        return sum(int(count) for both in ticks for count in both) / os.sysconf("SC_CLK_TCK")

    start, before_s = time.monotonic(), nodes_s()
    with (folder / "log").open("w") as log:
        child = subprocess.Popen([*command, "--dir", "c"], cwd=folder, stdout=log, stderr=log)
    _, status, usage = os.wait4(child.pid, 0)
    assert status == 0, (folder / "log").read_text()
    seconds, own_s = time.monotonic() - start, usage.ru_utime + usage.ru_stime
    print(
        f"{title:28} {seconds:6.2f} s {rows / seconds / 1e6:6.2f} M rows/s {usage.ru_maxrss / 1000:5.0f} MB;"
        f" ns of processor a row: {own_s / rows * 1e9:5.0f} own, {(nodes_s() - before_s) / rows * 1e9:5.0f} nodes",
        flush=True,
    )


def measure(program: str, layout: str, day: Day, nodes: int, folder: Path) -> None:
    (lines, flags), has_names = LAYOUTS[layout], isinstance(next(iter(day)), str)
    with (folder / "day.csv").open("w", newline="") as file:
        file.writelines(lines(day))
    (folder / "graph.json").write_text(json.dumps(GRAPH | {"sources": [*GRAPH["sources"], *[NAMES] * has_names]}))
    command = [program, "up", "--nodes", str(nodes), "--graph", "graph.json", "--dir", "c"]
    up = subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        while up.poll() is None and not (folder / "c/cluster.json").exists():
            time.sleep(0.1)
        steps = {f"{layout}, {(folder / 'day.csv').stat().st_size / 1e6:.0f} MB": f"import day.csv {flags}"}
        steps["  again"] = f"import day.csv {flags}"
        if layout == "singles":
            steps["  read"] = "read used"
        if layout == "by-meter":
            steps |= {f"  to {to}": f"series wh --from {STAMPS[0]} -o out.{to}" for to in ("csv", "parquet")}
            steps["  from parquet"] = "import out.parquet --source copy"
        for title, words in steps.items():
            timed(title, [program, *words.split()], folder, len(day) * (1 if layout == "singles" else len(TIMES)))
        totals = json.loads(subprocess.check_output([program, "read", "all/*", "--json", "--dir", "c"], cwd=folder))
        assert sum(totals["values"].values()) == sum(map(sum, day.values())) * (2 if layout == "by-meter" else 1)
    finally:
        up.terminate()
        up.wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("layouts", nargs="+", choices=LAYOUTS)
    parser.add_argument("--meters", type=int, default=200_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--names", action="store_true", help="give the meters names of 20 bytes")
    options = parser.parse_args()
    draw = random.Random(1)
    readings = {draw.getrandbits(64): draw.randbytes(len(TIMES)) for _ in range(options.meters)}
    named = {f"{key:020x}".replace("0", "N", 1): values for key, values in readings.items() if options.names}
    for name in options.layouts:
        with tempfile.TemporaryDirectory() as scratch:
            measure(options.program, name, named or readings, options.nodes, Path(scratch))
