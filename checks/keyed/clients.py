"""Writers of readings, an editor, and those who read keys, series and the past."""

import itertools
import json
import queue
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress

import urllib3

from promises import writers
from promises.record import Json
from promises.session import Session
from promises.sinks import Wish

from . import graph
from .graph import DAY_MS, FEEDERS, QUARTER_MS, Meters

EVERYTHING = ",".join((*graph.PLAIN, *graph.OWN, *graph.METERED))
LOADERS, SERIES_DAYS, SERIES_EACH_BATCH = 2, 10, 100
LONG_ANSWER_S = 40

Draw = Callable[[Meters, random.Random], list[Json]]


def write(session: Session, writer: str, seq: int, updates: list[Json]) -> None:
    batch = {"writer": writer, "seq": seq, "updates": updates}
    session.record.add("sent", **batch)
    for _ in range(2 if seq % 16 == 0 else 1):
        writers.send(session, batch)


def contracts(meters: Meters, rng: random.Random) -> list[Json]:
    return [
        {"source": source, "key": key, "at_ms": meters.start_ms, "value": rng.randrange(choices)}
        for key in meters.keys
        for source, choices in (("plan_of", 2), ("feeder_of", FEEDERS))
    ]


def _series(meters: Meters, rng: random.Random, key: int, at_ms: int, count: int) -> Json:
    times = range(at_ms, min(at_ms + count * QUARTER_MS, meters.end_ms + 1), QUARTER_MS)
    values = [meters.dial(key, at, rng) if at == at_ms or rng.random() > 0.01 else None for at in times]
    return {"source": "dial", "key": key, "at_ms": at_ms, "step_ms": QUARTER_MS, "values": values}


def loader(session: Session, name: str, meters: Meters, number: int) -> None:
    rng, keys, seqs = session.rng(name), meters.keys[number::LOADERS], itertools.count(1)
    for at_ms in range(meters.start_ms, meters.end_ms, SERIES_DAYS * DAY_MS):
        for first in range(0, len(keys), SERIES_EACH_BATCH):
            some = keys[first : first + SERIES_EACH_BATCH]
            write(session, name, next(seqs), [_series(meters, rng, key, at_ms, SERIES_DAYS * 96) for key in some])


def _any_quarter(meters: Meters, rng: random.Random) -> int:
    """Half are among a few, so that corrections meet each other."""
    return rng.randrange(meters.open_ms, meters.end_ms, QUARTER_MS * rng.choice([1, 959]))


def corrections(meters: Meters, rng: random.Random) -> list[Json]:
    def one(key: int, at_ms: int, choice: float) -> Json:
        if choice < 0.2:
            return _series(meters, rng, key, at_ms, rng.randint(1, 300))
        at_ms += rng.choice([0, 0, 0, 412_345])
        value = meters.dial(key, at_ms, rng) if choice < 0.8 else None
        return {"source": "dial", "key": key, "at_ms": at_ms, "value": value}

    return [
        one(meters.any_key(rng), _any_quarter(meters, rng), rng.random()) | {"revision": rng.randrange(3)}
        for _ in range(rng.randint(1, 12))
    ]


def moves(meters: Meters, rng: random.Random) -> list[Json]:
    source, values = rng.choice([("plan_of", [0, 1, None]), ("feeder_of", [-1, None, *range(FEEDERS)])])
    at_ms = _any_quarter(meters, rng) + rng.choice([0, 0, 77_777])
    return [
        {"source": source, "key": meters.any_key(rng), "at_ms": at_ms, "value": rng.choice(values)}
        for _ in range(meters.count // 8 if rng.random() < 0.02 else 2)
    ]


def spot_prices(meters: Meters, rng: random.Random) -> list[Json]:
    at_ms = _any_quarter(meters, rng)
    values = [rng.randint(-5, 60) for _ in range(min(200, (meters.end_ms - at_ms) // QUARTER_MS))]
    return [{"source": "spot", "at_ms": at_ms, "step_ms": QUARTER_MS, "values": values}]


def live(meters: Meters, rng: random.Random) -> list[Json]:
    source = rng.choice(["in/tx/0", "pulse"])
    return [
        {"source": source, "key": meters.any_key(rng) if source == "pulse" else 0, "value": rng.randint(1, 1000)}
        for _ in range(rng.randint(1, 6))
    ]


def writer(session: Session, name: str, meters: Meters, draw: Draw, longest_pause_s: float) -> None:
    rng, seqs = session.rng(name), itertools.count(1)
    while not session.stopping.wait(rng.uniform(0, longest_pause_s)):
        write(session, name, next(seqs), draw(meters, rng))


def _edit(session: Session, request: Json) -> None:
    """With `base`, a copy whose answer was lost cannot take effect later."""
    base = session.insist("/v1/graph")[1]["id"]
    status, answer = session.insist("/v1/graph", request | {"base": base}, longest_wait_s=LONG_ANSWER_S)
    if status != 200 and session.insist("/v1/graph")[1]["id"] == base:
        raise RuntimeError(f"{request} got {status} {answer}")


def editor(session: Session, name: str, meters: Meters) -> None:
    """Back-dates the night's price. Once, it lets the oldest readings expire."""
    rng = session.rng(name)
    for edition in itertools.count(1):
        if session.stopping.wait(rng.uniform(5, 40)):
            return
        from_ms, price = _any_quarter(meters, rng), graph.DAY_PRICE + edition
        session.record.add("edit", edition=edition, from_ms=from_ms, night_price=price)
        _edit(session, {"edit": {"reactors": graph.edited(edition, price)}, "from_ms": from_ms})
        if edition == 3:
            _edit(session, {"edit": {"keys": meters.spaces(meters.days * 3 // 4 + 2)}})


def path_of(route: str, query: Json) -> str:
    return f"/v1/{route}?" + "&".join(f"{name}={it}" for name, it in query.items())


def ask(session: Session, route: str, nodes: list[str] | None = None, /, **query: object) -> Json:
    asked, path = time.time(), path_of(route, query)
    status, answer = session.insist(path, nodes=nodes, longest_wait_s=LONG_ANSWER_S)
    if status == 200:
        session.record.add(route, asked=asked, query=query, **answer)
    else:
        session.record.expect("history" if "wave" in query else "api", path, answer)
    return answer


def reader(session: Session, name: str, meters: Meters) -> None:
    rng = session.rng(name)
    while not session.stopping.wait(rng.uniform(0, 0.5)):
        keys = ",".join(map(str, {meters.any_key(rng) for _ in range(5)}))
        ask(session, "read", signals=f"{EVERYTHING},odd", **({"keys": keys} if rng.random() < 0.9 else {}))


def historian(session: Session, name: str, meters: Meters) -> None:
    rng = session.rng(name)
    while not session.stopping.wait(rng.uniform(0, 8)):
        ask(session, "read", signals="used,bill,high,chain", keys=meters.any_key(rng), wave=rng.choice(session.waves))


def statements(session: Session, meters: Meters, signal: str, **key: int) -> None:
    ask(session, "series", signal=signal, from_ms=meters.open_ms, to_ms=meters.end_ms, **key)


def analyst(session: Session, name: str, meters: Meters) -> None:
    rng = session.rng(name)
    while not session.stopping.wait(rng.uniform(0, 1)):
        key, from_ms = meters.any_key(rng), _any_quarter(meters, rng)
        query = {"key": key, "from_ms": from_ms, "to_ms": from_ms + rng.randint(1, 2000) * QUARTER_MS}
        ask(session, "series", signal="dial", **query)
        ask(session, "series", signal=rng.choice(["used", "bill"]), step_ms=QUARTER_MS * rng.randint(1, 99), **query)
        statements(session, meters, "monthly", key=key)
        statements(session, meters, "feeder/daily", key=rng.randrange(FEEDERS))


class Events:
    """A sink over plain HTTP that takes frames in parts, and resumes on any node."""

    def __init__(self, session: Session, wish: Wish) -> None:
        self._frames: queue.SimpleQueue[Json] = queue.SimpleQueue()
        self._is_closed = False
        threading.Thread(target=self._follow, args=[session, wish], daemon=True).start()

    def _follow(self, session: Session, wish: Wish) -> None:
        after = wish.after
        while not self._is_closed:
            query = f"signals={','.join(wish.patterns)}&parts=true&empty=true" + (f"&after={after}" if after else "")
            with suppress(urllib3.exceptions.HTTPError):
                for frame in self._read(f"http://{random.choice(session.addresses)}/v1/subscribe?{query}"):
                    self._frames.put(frame)
                    after = frame.get("wave", after)
            time.sleep(0.03)

    def _read(self, url: str) -> Iterator[Json]:
        parts = []
        with urllib3.request("GET", url, preload_content=False, retries=False, timeout=10) as answer:
            if answer.status not in (200, 429, 503):
                yield {"refused": f"{url} got {answer.data!r}"}
            for line in answer if answer.status == 200 else []:
                if self._is_closed:
                    return
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    parts.append(json.loads(line[5:]))
                    if not parts[-1].get("more"):
                        yield _joined(parts)
                        parts = []

    def receive(self, timeout: float) -> Json | None:
        with suppress(queue.Empty):
            if "refused" in (frame := self._frames.get(timeout=timeout)):
                raise RuntimeError(frame["refused"])
            return frame
        return None

    def send(self, wave: int, /) -> None:
        raise RuntimeError("this sink has no name")

    def close(self) -> None:
        self._is_closed = True


def _joined(parts: list[Json]) -> Json:
    values: Json = {}
    for name, value in (item for part in parts for item in part["values"].items()):
        if name in values:
            values[name]["keys" if "keys" in values[name] else "changed"] |= value.get("keys") or value["changed"]
        else:
            values[name] = value
    return parts[-1] | {"values": values}
