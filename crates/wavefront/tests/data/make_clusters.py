#!/usr/bin/env python3
"""Writes the fixtures `coded` and `sharded` of one format: make_clusters.py PROGRAM FOLDER

PROGRAM is `program.rs`, built on the release whose format they are to show, and FOLDER is named for that format. It needs
`faketime`, with which the cluster lives through the midnight before a day of 25 hours.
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
HOUR_MS = 60 * MINUTE_MS
FORMAT = int(sys.argv[-1].rstrip("/").rpartition("-")[2])
HAS_TENANTS, HAS_KEYS, HAS_NAMES = FORMAT >= 3, FORMAT >= 4, FORMAT >= 6
METERS = 5
# Some look like a number, a gap or another of them, and must keep their keys.
SITES = ["LV1.101 Load 1", "001234E0", "M\u00fcller 1", "Mu\u0308ller\u00a01", "NULL", "'007"]
FEEDERS = ["F-12", "11.2.3"]


SPOTS = [f"spot/{number}" for number in range(15)]


def reactor(name: str, kind: str, inputs: list[str], **params: object) -> Json:
    return {"name": name, "kind": kind, "inputs": inputs, "params": params}


def corner_cases(edition: int) -> tuple[list[Json], list[Json]]:
    """Sources and reactors whose results depend on the release's rules, so that a replay by other rules shows."""

    def edited(first: Any, second: Any) -> Any:
        return first if edition == 1 else second

    day, long_ms = {"zone": ZONE, "period": "day"}, CENTURY_S * 1000
    moved, stayed = edited(["tx", "moved"], ["tx"]), edited(["stayed"], ["stayed", "moved"])
    reactors = [reactor(f"clock/{kind}", kind, ["tx"], ms=3000) for kind in ("fresh_sum", "fresh_keys", "stale_keys")]
    reactors += [reactor(kind, kind, ["late", "tx"]) for kind in ("sum_known", "count_known")]
    for side, inputs in (("from", moved), ("to", stayed)):
        reactors += [reactor(f"{side}/{kind}", kind, inputs) for kind in ("total", "register", "total_by_key")]
        reactors += [reactor(f"{side}/bill", "bill", ["fee", *inputs])]
        reactors += [reactor(f"clock/{side}/fresh_sum", "fresh_sum", inputs, ms=long_ms)]
    for layer in range(4):
        below = [f"diamond/{layer - 1}/{side}" for side in "ab"] if layer else ["from/total", "to/bill"]
        reactors += [reactor(f"diamond/{layer}/{side}", "sum", below) for side in "ab"]
    reactors += [
        reactor("clock/diamond/so_far", "so_far", ["diamond/3/a"], **day),
        reactor("clock/diamond/close", "close", ["diamond/3/b"], zone=ZONE, period=edited("hour", "year")),
        reactor("spot/high", "max", SPOTS),
        reactor("spot/low", "min", SPOTS),
        reactor("spot/mid", "linear", ["spot/high", "spot/low"], weights=[1, 1], divisor=2),
        reactor("spot/bill", "bill", ["spot/mid", "tx"]),
        reactor("float/early", "bill", ["fee", "kw"]),
        reactor("float/late", "bill", ["late", "kw"]),
        reactor("float/sum", "sum", ["float/early", "float/late"]),
        reactor("clock/float/so_far", "so_far", ["float/sum"], **day),
        reactor("clock/float/close", "close", ["float/sum"], **day),
        reactor("energy/means", "energy", ["kw"], interval_ms=edited(60, 15) * MINUTE_MS),
        reactor("energy/events", "energy", ["samples"], interval_ms=15 * MINUTE_MS),
        reactor("energy/held", "energy", ["kw"]),
        reactor("odd/register", "register", ["odd"]),
        reactor("odd/energy", "energy", ["odd/register"]),
        reactor("clock/odd/stale_keys", "stale_keys", ["odd/register"], ms=1000),
        reactor("clock/retuned_peak", "peak", ["tx"], **edited({}, {"ms": 500 * MINUTE_MS})),
        reactor("rewired", "sum", [edited("tx/3/kw", "tx/5/kw")]),
        reactor("crowd/total", "total", ["crowd"]),
        reactor("crowd/register", "register", ["crowd"]),
        reactor("crowd/peak", "peak", ["crowd/total"]),
        reactor("crowd/runs", "runs", ["crowd/total"]),
        reactor("own/priced", "priced", [edited("fee", "spot/0"), "tx"]),
        reactor("own/curves", "curves", moved),
        reactor("own/ratchet", "ratchet", ["spot/1"]),
        reactor("own/ratchet/bill", "bill", ["own/ratchet", "tx"]),
        reactor("own/smoothed", "smoothed", ["spot/1"]),
        reactor("own/smoothed/bill", "bill", ["own/smoothed", "tx"]),
    ]
    sources: list[Json] = [{"name": name} for name in [*SPOTS, "moved", "stayed", "odd", "tx/3/kw"]]
    sources += [{"name": name, "merge": "sum_by_key"} for name in ("tx", "crowd", "tx/5/kw")]
    sources += [
        {"name": "fee", "initial": 2},
        {"name": "late", "type": "float", "starts_empty": True},
        {"name": "kw", "type": "float"},
        {"name": "samples", "merge": "sum"},
    ]
    return sources, reactors


def corner_updates(step: int) -> list[Json]:
    def update(source: str, value: float, minutes_ago: float | None = None, key: int = 0) -> Json:
        date = {} if minutes_ago is None else {"at_ms": MIDNIGHT_MS - round(minutes_ago * MINUTE_MS)}
        return {"source": source, "value": value, "key": key, **date}

    dial = [1_000_000, 1_000_010, 0, 65_535, 1_000_020, 1_000_030]
    updates = [update(spot, 10 + (7 * step + place) % 40, 400 - 30 * step) for place, spot in enumerate(SPOTS)]
    updates += [update("spot/0", 5, 900 + step), update("tx/3/kw", 300 + step), update("tx/5/kw", 500)]
    updates += [update("tx", 500 - step, 410 - 25 * step, 1), update("tx", 40 + step, -0.6 if step == 2 else 1, 2)]
    updates += [update("moved", 1000 + 100 * step, 200 - step), update("moved", 900 + step, 200)]
    updates += [update("stayed", 10 * step, 200 - step), update("odd", dial[step % 6] + 100 * (step // 6), 90 - step)]
    updates += [update("kw", 0.1 * step + 8, 300 - 15 * step), update("kw", 0.3 * step, 300)]
    updates += [update("samples", 4, 15 * number + 400 * (step % 3)) for number in range(1, 12)]
    updates += [update("late", 2.5)] * (step == 3) + [update("kw", 1.5)] * (step < 3)
    # Meters that are numbered in a row and have equal values, and then a late reading for each.
    return updates + [update("crowd", 0, 100 + step, key) for key in range(600 if step in (1, 9) else 1)]


def tenants(edition: int) -> tuple[list[Json], list[Json]]:
    """A flat that changes its tenant, in the edit that also changes both prices."""
    day = {"zone": ZONE, "period": "day"}
    night = [{"from": "22:00", "to": "06:00", "price": 3 + edition}]
    reactors = [
        reactor("clock/flat/tariff", "tariff", [], zone=ZONE, price=10 * edition, rates=night),
        reactor("flat/price", "linear", ["flat/spot"], weights=[edition], offset=1),
    ]
    for tenant, when in (("old", 1), ("new", 2)):
        name = f"flat/{tenant}"
        dials, meters = (["flat/garage"] + [it] * (edition == when) for it in ("flat/dial", "flat/wh"))
        reactors += [
            reactor(f"{name}/used", "register", dials),
            reactor(f"{name}/bill", "bill", ["clock/flat/tariff", f"{name}/used"]),
            reactor(f"clock/{name}/invoice", "close", [f"{name}/bill"], **day),
            reactor(f"{name}/total", "total", meters),
            reactor(f"{name}/energy", "energy", meters),
            reactor(f"{name}/spot", "bill", ["flat/price", *meters]),
            reactor(f"{name}/drawn", "drawn", meters),
            reactor(f"{name}/drawn/bill", "bill", ["flat/price", f"{name}/drawn"]),
        ]
    return [{"name": f"flat/{name}"} for name in ("dial", "wh", "garage", "spot")], reactors


def tenants_updates(step: int) -> list[Json]:
    """Each of the 48 hours before midnight but the twelfth last. The dial rises by 100 in each."""
    hours = [hour for hour in range(12 * step, min(12 * step + 12, 48)) if hour != 36]
    return [
        {"source": f"flat/{name}", "value": value, "at_ms": MIDNIGHT_MS - (48 - hour) * HOUR_MS}
        for hour in hours
        for name, value in (("dial", 50_000 + 100 * hour), ("wh", 8), ("spot", 6))
    ]


def keyed(edition: int) -> tuple[list[Json], list[Json]]:
    """Bills by key. The edit gives a register another dial and a sum another input, and replaces a total."""
    month, dial = {"zone": ZONE, "period": "month"}, ["each/dial", "each/new_dial"][edition - 1]
    lines = [
        {"name": "energy", "of": "each/bill", "price": 1, "divisor": 10},
        {"name": "tier", "of": "each/used", "above": 5000, "price": 7},
        {"name": "demand", "of": "each/used", "highest": 3, "price": 2},
        {"name": "standing", "each": "day", "price": 300},
    ]
    terms: Json = {**month, "meter": "each/dial", "no_meter": -1, "lines": lines}
    replaced: Json = {} if edition == 1 else {"weights": [2]}
    by_meter = [
        reactor("each/used", "register", ["each/dial"], no_meter=-1),
        reactor("each/moved", "register", [dial], no_meter=-1),
        reactor("each/both", "sum", ["each/used", "each/moved"][:edition]),
        reactor("each/replaced", ["sum", "linear"][edition - 1], ["each/used"], **replaced),
        reactor("each/price", "lookup", ["each/plan", "fee", "price"]),
        reactor("each/bill", "bill", ["each/price", "each/used"]),
        reactor("each/own", "ratchet", ["each/dial"]),
        reactor("each/alarm", "threshold", ["each/used"], on_above=90_000, off_below=80_000),
        reactor("clock/each/invoice", "invoice", ["each/bill", "each/used", "each/dial"], **terms),
        reactor("clock/each/close", "close", ["each/both"], **month),
    ]
    reactors = [{**it, "per": "meter"} for it in by_meter]
    reactors += [{**reactor("each/group", "group_sum", ["each/plan", "each/used"]), "per": "plan"}]
    reactors += [reactor("all/bills", "group_sum", ["each/bill"])]
    return [{"name": f"each/{name}", "per": "meter"} for name in ("dial", "new_dial", "plan")], reactors


def keyed_updates(step: int) -> list[Json]:
    """Three days of hours, from 45 days ago on. Among them are an error code, a meter's end and a late plan."""
    at_ms = MIDNIGHT_MS - (45 - 3 * step) * 24 * HOUR_MS
    updates: list[Json] = [{"source": "each/plan", "key": key, "value": key % 2} for key in range(METERS - 1)]
    updates = [{**update, "at_ms": at_ms} for update in updates] * (step == 0)
    for key in range(METERS):
        values = [1000 + (key + 1) * 40 * hour + hour * hour % 37 for hour in range(72 * step, 72 * step + 72)]
        values[-2:] = [99_999_999, -1] if (key, step) == (2, 4) else values[-2:]
        sources = ["each/dial"] + ["each/new_dial"] * (step > 12)
        updates += [{"source": it, "key": key, "at_ms": at_ms, "step_ms": HOUR_MS, "values": values} for it in sources]
    return updates + [{"source": "each/plan", "key": 0, "value": 1, "at_ms": at_ms - 500 * HOUR_MS}] * (step == 9)


def named(edition: int) -> tuple[list[Json], list[Json]]:
    """Meters with names and estimates, billed by a formula."""
    lines = [{"name": "energy", "of": "site/bill", "price": 1}]
    terms: Json = {"zone": ZONE, "period": "day", "day_from": "06:00", "meter": "site/dial", "lines": lines}
    heat: Json = {"state": {"oil": 0}, "next": {"oil": "oil + (k - oil) * dt / 60"}, "value": "oil + k"}
    by_site = [
        reactor("site/used", "register", ["site/dial"]),
        reactor("site/volume", "total", ["site/wh"]),
        reactor("site/bill", "bill", ["site/price", "site/used"]),
        reactor("site/loading", "formula", ["site/wh"], names=["p"], value=f"hypot(p, 3) / {edition}"),
        reactor("clock/site/heat", "model", ["site/loading"], names=["k"], every_ms=500, **heat),
        reactor("clock/site/invoice", "invoice", ["site/bill", "site/dial"], **terms),
    ]
    reactors = [{**it, "per": "site"} for it in by_site]
    reactors += [{**reactor("feeder/used", "group_sum", ["site/feeder", "site/used"]), "per": "feeder"}]
    reactors += [reactor("site/price", "formula", ["site/spot"], names=["spot"], value="2 * spot + 1", type="int")]
    sources: list[Json] = [{"name": f"{it}/name", "per": it, "type": "name"} for it in ("site", "feeder")]
    sources += [{"name": f"site/{name}", "per": "site"} for name in ("dial", "wh")]
    sources += [{"name": "site/feeder", "per": "site", "maps_to": "feeder"}]
    return [*sources, {"name": "site/spot", "initial": 4}, {"name": "site/levy", "initial": 100}], reactors


def named_updates(step: int) -> list[Json]:
    """A day of each site, from 20 days ago on. Every third is estimated, the dials too high, and is measured later."""
    at_ms, day_ms = MIDNIGHT_MS - (20 - step) * 24 * HOUR_MS, 24 * HOUR_MS
    quality = {"quality": "estimated"} if step % 3 == 1 else {}
    updates: list[Json] = []
    for number, key in enumerate(SITES):
        dial = 100 + (number + 1) * 50 * step + 900 * bool(quality)
        updates += [{"source": "site/feeder", "key": key, "at_ms": at_ms, "value": FEEDERS[number % 2]}] * (step == 0)
        updates += [{"source": "site/dial", "key": key, "at_ms": at_ms, "value": dial, **quality}]
        updates += [
            {"source": "site/wh", "key": key, "at_ms": at_ms, "until_ms": at_ms + day_ms, "value": 480, **quality}
        ]
        half = {"at_ms": at_ms - day_ms, "until_ms": at_ms - day_ms // 2, "value": 200 + number}
        updates += [{"source": "site/wh", "key": key, **half}] * (step % 3 == 2)
    return updates


def dated_edit() -> Json:
    """The price gets a levy for the last days."""
    params = {"names": ["spot", "levy"], "value": "2 * spot + 1 + levy", "type": "int"}
    price = reactor("site/price", "formula", ["site/spot", "site/levy"], **params)
    return {"edit": {"reactors": [price]}, "from_ms": MIDNIGHT_MS - 15 * 24 * HOUR_MS}


def graph(edition: int) -> Json:
    """Every merge, type and standard kind. What is under `clock/` depends on the present time."""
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
    sources: list[Json] = [
        {"name": "meter", "merge": "sum_by_key"},
        {"name": "dial", "merge": "sum_by_key"},
        {"name": "events", "merge": "sum"},
        {"name": "price", "initial": 3},
        {"name": "ratio", "type": "float", "merge": "sum"},
        {"name": "open", "type": "bool"},
    ]
    parts = [corner_cases(edition)] + [tenants(edition)] * HAS_TENANTS + [keyed(edition)] * HAS_KEYS
    parts += [named(edition)] * HAS_NAMES
    for more_sources, more_reactors in parts:
        sources += more_sources
        reactors += more_reactors
    space = {"expected": METERS, "retain_days": 7300, "parts": 2}
    spaces = dict.fromkeys(["meter", "plan"] + ["site", "feeder"] * HAS_NAMES, space)
    return {"sources": sources, "reactors": reactors} | ({"keys": spaces} if HAS_KEYS else {})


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


def make(program: str, out: Path, network: str, settings: list[str], scratch: Path) -> None:
    cluster = Cluster(program, network, settings, scratch)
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
            body["updates"] += dated(len(writes)) + corner_updates(len(writes))
            body["updates"] += tenants_updates(len(writes)) * HAS_TENANTS + keyed_updates(len(writes)) * HAS_KEYS
            body["updates"] += named_updates(len(writes)) * HAS_NAMES
            writes.append({"batch": body, "receipt": cluster.call("write", body)})

    with cluster.running("--found", f"--nodes={NODES}", f"--graph={scratch / 'graph.json'}"):
        first = cluster.call("read?signals=*")
        write(5)
        sink_wave = writes[-2]["receipt"]["wave"]
        cluster.call("sinks/billing/commit", {"wave": sink_wave})
        cluster.call("graph", {"graph": graph(2), "drop_state": ["edition/1"]})
        write(3)
        if HAS_NAMES:
            cluster.call("graph", dated_edit())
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
    stripes = {fragment.parent for fragment in scratch.glob("n*/cold/*-*")}
    assert len(stripes) == NODES * HAS_KEYS, "a node has no stripe"
    for folder in stripes:
        shutil.copytree(folder, out / folder.relative_to(scratch))
    for anchor in scratch.glob("n*.anchor"):
        shutil.copy(anchor, out)
    with cluster.running():
        cluster.call("write", batch())
        then = {"batch": batch(), "values": cluster.call("read?signals=*")["values"]}
    expected = {"hosts": cluster.hosts, "settings": settings, "writes": writes, "first": first, "frames": frames}
    expected |= {"last": last, "sink_wave": sink_wave, "backup": backup, "then": then}
    expected |= {"names": len(SITES) + len(FEEDERS)} if HAS_NAMES else {}
    (out / "expected.json").write_text(json.dumps(expected, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    # No node keeps a block whole, so those with batches can only be had from their fragments.
    common = [f"history_s={CENTURY_S}", "bulky_block_bytes=0"] + ["stripe_bytes=4096"] * HAS_KEYS
    fixtures = [("coded", 3, "large_state_bytes=2048"), ("sharded", 4, "ingest_shards=2")]
    for name, number, setting in fixtures:
        # Fixtures that share their addresses are opened in turn.
        network = f"127.{71 + max(FORMAT, 3)}.{number}"
        with tempfile.TemporaryDirectory() as folder:
            make(sys.argv[1], Path(sys.argv[2], name), network, [*common, setting], Path(folder))
