"""What clients sent and got back: one line of JSON for each event, with its Unix time in `t`."""

import json
import queue
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Update = tuple[str, int, int]
"""A source, a key and a value."""
Dated = tuple[str, int, int, int, int]
"""The same, with `at_ms` and a revision."""
Record = defaultdict[str, list[Json]]
"""The events of each kind, oldest first."""


class Late(NamedTuple):
    """An update that is older than its source's newest. Readers get it, but the source's value stays."""

    source: str
    key: int
    value: int


class Recorder:
    """A thread of its own writes the file, so that no client waits for the disk and is stamped late for it."""

    def __init__(self, path: Path) -> None:
        self._lock = threading.Lock()
        self._events: queue.SimpleQueue[tuple[float, str] | None] = queue.SimpleQueue()
        self._writing = threading.Thread(target=self._write, args=[path], daemon=True)
        self._is_whole = False
        self._writing.start()

    def add(self, event: str, /, **fields: object) -> None:
        """A field `t` replaces the present time, since it comes later in the line."""
        text = json.dumps({"event": event, **fields})
        # The lock keeps the record in order of time.
        with self._lock:
            self._events.put((time.time(), text))

    def _write(self, path: Path) -> None:
        with path.open("w", buffering=1 << 20) as file:
            for stamp, text in iter(self._events.get, None):
                file.write(f'{{"t": {stamp}, {text[1:]}\n')
        self._is_whole = True

    def close(self) -> None:
        self._events.put(None)
        self._writing.join()
        if not self._is_whole:
            raise OSError("the record could not be written")

    def expect(self, rule: str, what: str, got: object, *allowed: object) -> None:
        """Records an answer that does not depend on the rest of the record."""
        self.add("answer", rule=rule, what=what, got=got, allowed=allowed)


def load(path: Path) -> Record:
    record: Record = defaultdict(list)
    with path.open() as lines:
        for event in map(json.loads, lines):
            record[event["event"]].append(event)
    return record
