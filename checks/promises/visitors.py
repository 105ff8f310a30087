"""Readers of the present and the past, an operator who changes the graph, and callers without the right token."""

import itertools
import json
import re
import time

from . import workload, writers
from .record import Json
from .session import Session


def record_read(session: Session, asked: float, pattern: str, wanted: int | None, frame: Json) -> None:
    session.record.add("read", asked=asked, patterns=pattern.split(","), wanted=wanted, **frame)


def reader(session: Session, name: str) -> None:
    """Waits for paused nodes too, since one that wakes up may still think that it leads."""
    rng = session.rng(name)
    while not session.stopping.wait(rng.uniform(0, 0.3)):
        asked, pattern = time.time(), rng.choice([session.load.modelled, "grid/*", "feeder/*/bill", "in/tx/7"])
        status, frame = session.ask(rng.choice(session.addresses), f"/v1/read?signals={pattern}", None, "reader", 10)
        if status == 200:
            record_read(session, asked, pattern, None, frame)
        else:
            session.record.expect("api", f"a read: {frame}", status, 429, 503, 599)


def _read_by_time(session: Session, time_ms: int) -> None:
    time_ms, everything = max(time_ms, session.times[0]), session.load.modelled
    path = f"/v1/read?signals={everything}&at={time_ms}"
    status, frame = session.insist(path, holder="reader", longest_wait_s=30 if session.load.flood else 5)
    if status == 200:
        record_read(session, 0, everything, frame["wave"], frame | {"at_ms": time_ms})
    else:
        session.record.expect("history", f"{path}: {frame}", status, 200)


def historian(session: Session, name: str) -> None:
    rng, everything = session.rng(name), session.load.modelled
    while not session.stopping.wait(rng.uniform(0, 0.5)):
        if not session.waves:
            continue
        wave = rng.choice(rng.choice([session.waves, session.waves[-20:]]))
        signal = rng.choice(["grid/digest", "grid/imbalance", "own/chain", "feeder/3/alarm", "feeder/1/bill"])
        if session.times and rng.random() < 0.3:
            _read_by_time(session, rng.choice(session.times) - rng.choice([0, 1, rng.randrange(2000)]))
            continue
        is_read = rng.random() < 0.5
        path = f"/v1/read?signals={everything}&wave={wave}" if is_read else f"/v1/explain?signal={signal}&wave={wave}"
        # The past is computed again, slow reactors too. The nodes themselves give a read 30 s.
        status, answer = session.insist(path, holder="reader", longest_wait_s=30 if session.load.flood else 5)
        if status != 200:
            session.record.expect("history", f"{path}: {answer}", status, 200)
        elif is_read:
            record_read(session, 0, everything, wave, answer)
        else:
            session.record.add("explanation", wanted=wave, **answer)


def changer(session: Session, name: str) -> None:
    rng, path = session.rng(name), session.folder / "next-graph.json"
    for version in itertools.count(1):
        verb, change = rng.choice([("apply", session.load.graph), ("edit", session.load.edit)])
        path.write_text(json.dumps(change(version)))
        session.command(verb, path, "--dry-run", "--drop-state", "extra/*,a-spare/*")
        if version > 1:
            is_refused = session.is_refused("--drop-state", verb, path)
            session.record.expect("live-change", f"version {version}, which drops state, is refused", is_refused, True)
        _, frame = session.insist("/v1/read?signals=version")
        session.record.expect("live-change", "the version after a dry run", frame["values"], {"version": version - 1})
        said = session.command(verb, path, "--drop-state", "extra/*,a-spare/*")
        # A repeat of a change whose answer was lost finds nothing to do.
        wave = re.search(r"in force from wave (\d+)", said) if "rewire" in said else None
        session.record.add("applied", version=version, wave=wave and int(wave[1]))
        if session.stopping.wait(rng.uniform(0, 5)):
            return


def unauthorised(session: Session, name: str) -> None:
    """No state of a node may let these through. A write that was saved anyway would also show in the values."""
    rng, write = session.rng(name), writers.request(name, 1, [("in/tx/0", 0, 1)])
    attempts: list[tuple[str | None, str, Json | None, int]] = [
        (None, "/v1/write", write, 401),
        (None, "/v1/read?signals=*", None, 401),
        (None, "/v1/status", None, 401),
        ("revoked", "/v1/write", write, 401),
        ("reader", "/v1/write", write, 403),
        ("narrow", "/v1/write", write, 403),
        ("narrow", "/v1/read?signals=*", None, 403),
        ("narrow", "/v1/subscribe?signals=feeder/*", None, 403),
        ("narrow", "/v1/explain?signal=grid/load", None, 403),
        ("writer", "/v1/read?signals=grid/load", None, 403),
        ("writer", "/v1/graph", {"graph": workload.graph(0)}, 403),
        ("reader", "/v1/backup", None, 403),
        ("reader", "/v1/drain", {"node": "n0"}, 403),
    ]
    while not session.stopping.wait(0.1):
        holder, path, body, refusal = rng.choice(attempts)
        status, _ = session.ask(rng.choice(session.addresses), path, body, holder)
        if status < 500:
            session.record.expect("tokens", f"{path} as {holder}", status, refusal)
