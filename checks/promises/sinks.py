"""Sinks with the Rust client, the Python client and `watch`: lasting ones, named ones, and ones that go back."""

import itertools
import json
import sys
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import asdict, dataclass, replace
from typing import Protocol

import wavefront

from . import python_sink
from .pipe import Pipe
from .record import Json
from .session import PATIENCE_S, Session


@dataclass(frozen=True)
class Wish:
    patterns: tuple[str, ...]
    after: int | None = None
    name: str | None = None
    every_wave: bool = True


class Stream(Protocol):
    def receive(self, timeout: float) -> Json | None:
        """A frame, or `committed` with a wave."""

    def send(self, wave: int, /) -> None:
        """Commits."""

    def close(self) -> None: ...


Opener = Callable[[Session, Wish], Stream]


def rust(session: Session, wish: Wish) -> Stream:
    return Pipe.to_rust_client(session, "reader", wish.after is not None, role="sink", **asdict(wish))


def watch(session: Session, wish: Wish) -> Stream:
    return Pipe(session.spawn(session.command_line("watch", *wish.patterns, "--json"), "reader"))


def python_apart(session: Session, wish: Wish, naps: bool = False) -> Stream:
    """In a process of its own, so that its timing is not that of the checker's many threads. It cannot commit."""
    job = {"addresses": session.addresses, "patterns": wish.patterns, "nap_seed": session.seed if naps else None}
    child = session.spawn([sys.executable, "-m", python_sink.__name__, json.dumps(job)], "reader")
    assert child.stdout
    # It returns once the interpreter has loaded its modules, which can take seconds.
    child.stdout.readline()
    return Pipe(child)


class Python:
    def __init__(self, session: Session, wish: Wish) -> None:
        token = session.token("reader")
        self._client = wavefront.Client(session.addresses, ca=session.ca, token=token, timeout=PATIENCE_S)
        self._sink = self._client.sink(*wish.patterns, after=wish.after, name=wish.name, every_wave=wish.every_wave)
        self._committed: list[Json] = []

    def receive(self, timeout: float) -> Json | None:
        if self._committed:
            return self._committed.pop()
        frame = self._sink.next(timeout=timeout)
        return None if frame is None else python_sink.to_json(frame)

    def send(self, wave: int, /) -> None:
        self._sink.commit(wave)
        self._committed.append({"committed": wave})

    def close(self) -> None:
        self._sink.close()
        self._client.close()


def _follow(session: Session, stream_name: str, opener: Opener, wish: Wish, is_done: Callable[[int], bool]) -> None:
    rng, position = session.rng(stream_name), 0
    session.record.add("open", stream=stream_name, **asdict(wish))
    with closing(opener(session, wish)) as stream:
        while not is_done(position):
            message = stream.receive(0.5)
            if message and "committed" in message:
                session.record.add("committed", name=wish.name, wave=message["committed"])
            elif message:
                session.record.add("frame", stream=stream_name, **message)
                position = message["wave"]
                if wish.name and rng.random() < 0.02:
                    session.record.add("commit", name=wish.name, wave=position)
                    stream.send(position)


def lasting(session: Session, name: str, opener: Opener, wish: Wish) -> None:
    """One sink for the whole run, so it is the client that resumes."""

    def is_done(position: int) -> bool:
        if session.last_wave is None:
            return False
        return position >= (session.last_wave if wish.every_wave else max(session.waves))

    _follow(session, f"{name}/1", opener, wish, is_done)


def restarting(session: Session, name: str, opener: Opener, wish: Wish) -> None:
    """Ends abruptly every few seconds. It starts again by its name, or else with a snapshot or far in the past."""
    rng = session.rng(name)
    for life in itertools.count(1):
        ends_at = time.monotonic() + rng.uniform(1, 6)
        after = rng.choice(session.waves) if not wish.name and session.waves and rng.random() < 0.7 else None

        def is_done(position: int, ends_at: float = ends_at, after: int | None = after) -> bool:
            return session.stopping.is_set() or time.monotonic() > ends_at or position > (after or position) + 300

        _follow(session, f"{name}/{life}", opener, replace(wish, after=after), is_done)
        if session.stopping.wait(rng.uniform(0, 1)):
            return
