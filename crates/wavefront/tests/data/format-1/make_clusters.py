#!/usr/bin/env python3
"""Writes the fixtures `coded` and `sharded` beside this file: make_clusters.py PATH_OF_WAVEFRONT

Run it only with the release whose format they are to show. It needs `faketime`, with which the
cluster lives through the midnight before a day of 25 hours.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Json = dict[str, Any]

NODES = 7
CENTURY_S = 100 * 365 * 86_400
ZONE = "Europe/Oslo"
MIDNIGHT_MS = 1_761_429_600_000  # 2025-10-26 in that zone
MINUTE_MS = 60_000


def graph(edition: int) -> Json:
    """Every merge, type and standard kind. What is under `clock/` depends on the present time."""

    def reactor(name: str, kind: str, inputs: list[str], **params: object) -> Json:
        return {"name": name, "kind": kind, "inputs": inputs, "params": params}

    both, long_ms = ["meter", "events"], CENTURY_S * 1000
    night = [{"from": "00:00", "to": "06:00", "price": 4}]
    reactors = [reactor(kind, kind, both) for kind in ("sum", "min", "max", "total", "count", "peak", "digest")]
    reactors += [
        reactor("linear", "linear", both, weights=[-1, 2], offset=100 * edition),
        reactor("threshold", "threshold", ["sum"], on_above=60, off_below=20, on_delay_ms=100),
        reactor("window", "window", both, ms=long_ms),
        reactor("fresh", "fresh", both, ms=long_ms),
        reactor("register", "register", ["dial"], rollover=1000),
        reactor("bill", "bill", ["price", "meter"]),
        reactor("float_total", "total", ["ratio"]),
        reactor(f"edition/{edition}", "total", ["meter"]),
        reactor("clock/window", "window", ["meter"], ms=700),
        reactor("clock/peak", "peak", ["meter"], ms=700),
        reactor("clock/fresh", "fresh", both, ms=700),
        reactor("clock/tariff", "tariff", [], zone=ZONE, price=10, rates=night),
        reactor("clock/bill", "bill", ["clock/tariff", "meter"]),
        reactor("clock/so_far", "so_far", ["clock/bill"], zone=ZONE, period="day"),
        reactor("clock/close", "close", ["clock/bill"], zone=ZONE, period="day"),
    ]
    sources = [
        {"name": "meter", "merge": "sum_by_key"},
        {"name": "dial", "merge": "sum_by_key"},
        {"name": "events", "merge": "sum"},
        {"name": "price", "initial": 3},
        {"name": "ratio", "type": "float", "merge": "sum"},
        {"name": "open", "type": "bool"},
    ]
    return {"sources": sources, "reactors": reactors}


def undated(step: int) -> list[Json]:
    meters = [{"source": "meter", "key": key, "value": step + key} for key in range(3, 4 + step % 5)]
    return [
        *meters,
        {"source": "dial", "key": 1, "value": (960 + 7 * step) % 1000},
        {"source": "events", "value": step},
        {"source": "ratio", "value": 0.25},
        {"source": "open", "value": step % 2 == 0},
    ]


def dated(step: int) -> list[Json]:
    """A new reading, and by turns a resend, a correction, a late one and one from the future."""
    at_ms = MIDNIGHT_MS - (60 - step) * MINUTE_MS
    extra_ms, extra = [
        (at_ms - MINUTE_MS, step + 9),
        (at_ms - MINUTE_MS, step + 30),
        (at_ms - 600 * MINUTE_MS, 5),
        (at_ms + 600 * MINUTE_MS, 6),
    ][step % 4]
    return [
        {"source": "meter", "key": 1, "value": step + 10, "at_ms": at_ms},
        {"source": "meter", "key": 1, "value": extra, "at_ms": extra_ms},
        {"source": "dial", "key": 2, "value": 20 * step, "at_ms": at_ms},
        {"source": "dial", "key": 2, "value": 20 * step + extra % 7, "at_ms": extra_ms},
        {"source": "price", "value": 2 + step % 3, "at_ms": extra_ms},
        {"source": "events", "value": 1, "at_ms": extra_ms},
    ]


class Cluster:
    def __init__(self, program: str, network: str, settings: list[str], scratch: Path) -> None:
        self.program, self.settings, self.scratch = program, settings, scratch
        self.hosts = [f"{network}.{node + 1}" for node in range(NODES)]
        self.clock = f"{round(MIDNIGHT_MS / 1000 - 5 - time.time()):+}s"

    @contextmanager
    def running(self, *founding: str) -> Iterator[None]:
        nodes = []
        for node, host in enumerate(self.hosts):
            command = ["faketime", "-m", "--exclude-monotonic", "-f", self.clock, self.program, "node"]
            command += ["--name", f"n{node}", "--zone", f"z{node}", "--dir", str(self.scratch / f"n{node}")]
            command += ["--listen", f"{host}:7401", "--http", f"{host}:7400", "--log", "error"]
            command += [f"--set={setting}" for setting in self.settings]
            command += founding if node == 0 else ["--join", f"{self.hosts[0]}:7401"]
            nodes.append(subprocess.Popen(command, start_new_session=True))
        try:
            while sum(node["replica"] for node in self.call("status")["nodes"]) < NODES:
                time.sleep(0.1)
            yield
        finally:
            for process in nodes:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def open(self, path: str, body: Json | None = None) -> Any:
        data = json.dumps(body).encode() if body else None
        while True:
            try:
                return urllib.request.urlopen(f"http://{self.hosts[0]}:7400/v1/{path}", data)
            except urllib.error.URLError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code < 429:
                    sys.exit(error.read().decode())
                time.sleep(0.05)

    def call(self, path: str, body: Json | None = None) -> Any:
        return json.load(self.open(path, body))

    def frames(self, after: int, last: int) -> Iterator[Json]:
        for line in self.open(f"subscribe?signals=*&after={after}"):
            if line.startswith(b"data: "):
                frame = json.loads(line[6:])
                yield frame
                if frame["wave"] >= last:
                    return


def make(program: str, name: str, network: str, settings: list[str], scratch: Path) -> None:
    out, cluster = Path(__file__).parent / name, Cluster(program, network, settings, scratch)
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir()
    (scratch / "graph.json").write_text(json.dumps(graph(1)))
    writes: list[Json] = []

    def batch() -> Json:
        step = len(writes)
        return {"writer": f"w{step % 3}", "seq": step // 3 + 1, "updates": undated(step)}

    def write(count: int) -> None:
        for _ in range(count):
            body = batch()
            body["updates"] += dated(len(writes))
            writes.append({"batch": body, "receipt": cluster.call("write", body)})

    with cluster.running("--found", f"--nodes={NODES}", f"--graph={scratch / 'graph.json'}"):
        first = cluster.call("read?signals=*")
        write(5)
        sink_wave = writes[-2]["receipt"]["wave"]
        cluster.call("sinks/billing/commit", {"wave": sink_wave})
        cluster.call("graph", {"graph": graph(2), "drop_state": ["edition/1"]})
        write(3)
        assert writes[-1]["receipt"]["time_ms"] < MIDNIGHT_MS, "the cluster was too slow"
        while cluster.call("read?signals=sum")["time_ms"] < MIDNIGHT_MS:
            time.sleep(0.1)
        write(3)
        (out / "export.wfa").write_bytes(cluster.open("export").read())
        (out / "backup.wfa").write_bytes(cluster.open("backup").read())
        backup = {"writes": len(writes), "values": cluster.call("read?signals=*")["values"]}
        write(4)
        last = cluster.call(f"read?signals=*&wave={writes[-1]['receipt']['wave']}")
        frames = list(cluster.frames(first["wave"], last["wave"]))
    for segment in scratch.glob("n*/*.segment"):
        stored = segment.read_bytes()
        (out / segment.parent.name).mkdir(exist_ok=True)
        # Most of a young segment is the zeros that are written ahead.
        (out / segment.relative_to(scratch)).write_bytes(stored[: len(stored.rstrip(b"\0")) + 256])
    with cluster.running():
        cluster.call("write", batch())
        then = {"batch": batch(), "values": cluster.call("read?signals=*")["values"]}
    expected = {"hosts": cluster.hosts, "settings": settings, "writes": writes, "first": first, "frames": frames}
    expected |= {"last": last, "sink_wave": sink_wave, "backup": backup, "then": then}
    (out / "expected.json").write_text(json.dumps(expected, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    # No node keeps a block whole, so those with batches can only be had from their fragments.
    common = [f"history_s={CENTURY_S}", "bulky_block_bytes=0"]
    for fixture in [("coded", "127.74.1", common), ("sharded", "127.74.2", [*common, "ingest_shards=2"])]:
        with tempfile.TemporaryDirectory() as folder:
            make(sys.argv[1], *fixture, Path(folder))
