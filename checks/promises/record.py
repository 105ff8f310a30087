"""What clients sent and got back: one line of JSON for each event, with its Unix time in `t`."""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Update = tuple[str, int, int]
"""A source, a key and a value."""
Dated = tuple[str, int, int, int, int]
"""The same, with `at_ms` and a revision."""
Record = defaultdict[str, list[Json]]
"""The events of each kind, oldest first."""


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: str, /, **fields: object) -> None:
        with self._lock:
            self._file.write(json.dumps({"event": event, "t": time.time(), **fields}) + "\n")

    def expect(self, rule: str, what: str, got: object, *allowed: object) -> None:
        """Records an answer that does not depend on the rest of the record."""
        self.add("answer", rule=rule, what=what, got=got, allowed=allowed)


def load(path: Path) -> Record:
    record: Record = defaultdict(list)
    with path.open() as lines:
        for event in map(json.loads, lines):
            record[event["event"]].append(event)
    return record
