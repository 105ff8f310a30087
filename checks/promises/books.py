"""Large tables with keyed outputs: their part of the graph, their clients, and their judge."""

import itertools
import json
import random
import sys
import time
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing
from fnmatch import fnmatchcase

from . import crowd, workload, writers
from .pipe import Pipe
from .record import Json, Record
from .session import Session
from .truth import Truth

KEYS = 10_000
WRITERS = 200

Changes = dict[str, dict[str, int | None]]


def _key(rng: random.Random) -> int:
    return rng.randrange(crowd.HOT_KEYS if rng.random() < 0.3 else KEYS)


def writer(session: Session, name: str) -> None:
    """Fills the tables, and then changes them bit by bit, under more names than the leader keeps at hand."""
    rng, sent = session.rng(name), defaultdict[str, list[Json]](list)
    filling = [[(source, key, 1 + key % 6) for key in range(KEYS)] for source in workload.BOOK_SOURCES]
    while not session.stopping.wait(rng.uniform(0, 0.1)):
        drawn = [(rng.choice(workload.BOOK_SOURCES), _key(rng), rng.randint(1, 999)) for _ in range(rng.randint(1, 40))]
        updates, alias = filling.pop() if filling else drawn, f"{name}-{rng.randrange(WRITERS)}"
        if sent[alias]:
            writers.send(session, rng.choice(sent[alias][-writers.RECEIPTS_KEPT :]))
        writers.write(session, alias, len(sent[alias]) + 1, updates)
        sent[alias].append(writers.request(alias, len(sent[alias]) + 1, updates))


def read(session: Session, pattern: str, keys: list[int] | None = None, wave: int | None = None) -> None:
    query = (f"&keys={','.join(map(str, keys))}" if keys else "") + (f"&wave={wave}" if wave else "")
    asked, (status, frame) = time.time(), session.insist(f"/v1/read?signals={pattern}{query}", holder="reader")
    if status == 200:
        session.record.add("keyed-read", asked=asked, patterns=[pattern], keys=keys, wanted=wave, **frame)
    else:
        session.record.expect("history", f"a read of {pattern}{query}: {frame}", status, 200)


def reader(session: Session, name: str) -> None:
    rng = session.rng(name)
    while not session.stopping.wait(rng.uniform(0, 0.5)):
        wave = rng.choice(session.waves) if session.waves and rng.random() < 0.3 else None
        if rng.random() < 0.05:
            read(session, rng.choice(workload.BOOKS), None, wave)
        else:
            read(session, "book/out/*", [_key(rng) for _ in range(20)], wave)


def listen_to_crowd(session: Session, name: str) -> None:
    job = json.dumps({"addresses": session.addresses, "seed": session.seed})
    with closing(Pipe(session.spawn([sys.executable, "-m", crowd.__name__, job], "reader"))) as pipe:
        while not session.stopping.is_set():
            if event := pipe.receive(0.5):
                session.record.add(event.pop("event"), **event)


class Books:
    """What each keyed signal must hold."""

    def __init__(self, truth: Truth) -> None:
        self.changes: dict[int, Changes] = {}
        self.wave_of_count = {0: 0}
        self._history = {name: defaultdict[str, list[tuple[int, int | None]]](list) for name in workload.BOOKS}
        tables, count = {name: dict[int, int]() for name in workload.BOOKS}, 0
        for wave in truth.waves:
            updates = [u for _, _, batch in truth.batches[wave] for u in batch if u[0] in workload.BOOK_SOURCES]
            if not updates:
                continue
            count += len(updates)
            self.wave_of_count[count], self.changes[wave] = wave, {}
            version = truth.value("version", wave)
            assert isinstance(version, int)
            for spec in workload.books(version):
                name, table, before = spec["name"], tables[spec["name"]], dict[int, int | None]()
                for key, value in (u[1:3] for source in spec["inputs"] for u in updates if u[0] == source):
                    before.setdefault(key, table.get(key))
                    if spec["kind"] == "total_by_key":
                        table[key] = table.get(key, 0) + value
                    elif value % 7:
                        table[key] = (table.get(key, 0) * 31 + table.get(key + 1, 0) + value) % 1_000_000_007
                    else:
                        table.pop(key, None)
                self.changes[wave][name] = {str(k): table.get(k) for k, old in before.items() if table.get(k) != old}
                for text, new in self.changes[wave][name].items():
                    self._history[name][text].append((wave, new))

    def snapshot(self, wave: int, patterns: list[str], keys: list[int] | None) -> Json:
        def rows(history: dict[str, list[tuple[int, int | None]]]) -> Iterator[tuple[str, int]]:
            for key in map(str, keys) if keys else history:
                count = bisect_right(history.get(key, []), wave, key=lambda entry: entry[0])
                if count and (value := history[key][count - 1][1]) is not None:
                    yield key, value

        return {name: {"keys": dict(rows(self._history[name]))} for name in _selected(patterns)}

    def frame(self, wave: int, names: list[str], keys: list[int] | None) -> Json:
        cut = {name: self.changes.get(wave, {}).get(name, {}) for name in names}
        if keys:
            cut = {name: {key: rows[key] for key in map(str, keys) if key in rows} for name, rows in cut.items()}
        return {name: {"changed": rows} for name, rows in cut.items() if rows}


def _selected(patterns: list[str]) -> list[str]:
    return [name for name in workload.BOOKS if any(fnmatchcase(name, pattern) for pattern in patterns)]


def _compare(rule: str, what: str, got: Json, due: Json) -> Iterator[tuple[str, str]]:
    for name in got | due:
        if got.get(name) != due.get(name):
            yield rule, f"{what}: {name} is {got.get(name)!s:.300}, not {due.get(name)!s:.300}"


def violations(record: Record, truth: Truth) -> Iterator[tuple[str, str]]:
    books, streams = Books(truth), defaultdict(list)

    def snapshot(what: str, asked: Json, frame: Json, oldest: int) -> Iterator[tuple[str, str]]:
        if frame["wave"] < oldest:
            yield "fresh", f"{what} is of wave {frame['wave']}, but {oldest} was known before the request"
        due = books.snapshot(frame["wave"], asked["patterns"], asked["keys"])
        yield from _compare("glitch-free", f"{what}, wave {frame['wave']}", frame["values"], due)

    for told in record["keyed-read"]:
        if told["wanted"] not in (None, told["wave"]):
            yield "history", f"a read of wave {told['wanted']} gave wave {told['wave']}"
        yield from snapshot("a read of keys", told, told, 0 if told["wanted"] else truth.newest_heard(told["asked"]))
    for frame in record["keyed-frame"]:
        streams[frame["stream"]].append(frame)
    busy = sorted(books.changes)
    for opened in record["keyed-open"]:
        what, position, names = f"the sink {opened['stream']}", opened["after"], _selected(opened["patterns"])
        for frame in itertools.takewhile(lambda frame: frame["wave"] <= truth.last_wave, streams[opened["stream"]]):
            wave = frame["wave"]
            if frame["snapshot"] != (position is None) or wave <= (position or 0):
                yield "in-order", f"{what} goes from wave {position} to {wave}, with snapshot = {frame['snapshot']}"
            elif position is None:
                yield from snapshot(what, opened, frame, truth.newest_heard(opened["t"]))
            else:
                for skipped in busy[bisect_right(busy, position) : bisect_left(busy, wave)]:
                    if books.frame(skipped, names, opened["keys"]):
                        yield "in-order", f"{what} leaves out wave {skipped}"
                due = books.frame(wave, names, opened["keys"])
                yield from _compare("glitch-free", f"{what}, wave {wave}", frame["values"], due)
            position = wave
    for restored in record["keyed-restored"]:
        got = dict(restored["values"])
        due = books.snapshot(books.wave_of_count.get(got.pop("book/count"), 0), ["*"], None)
        yield from _compare("backup", "the restored cluster", got, due)
