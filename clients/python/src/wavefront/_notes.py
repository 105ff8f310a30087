"""What a writer's run leaves in the cluster for its repeats: that a batch was refused, or that a number is void.

A note is a writer of its own that saves only empty batches, and their count is what it says.
"""

import hashlib
from enum import IntEnum

from ._cluster import Cluster
from ._errors import Denied, Invalid
from ._sending import EMPTY, Sending, count_saved, send
from ._transport import to_json


class Says(IntEnum):
    NOTHING = 0
    REFUSED = 1
    DENIED = 2
    WITHDRAWN = 3


class Notes:
    """Each is about the batch with these `updates` at `seq`, or without `updates` about the number itself."""

    def __init__(self, cluster: Cluster, writer: str, left_to: int) -> None:
        """No earlier run has left a note past the number `left_to`."""
        self._cluster = cluster
        self._writer = writer
        self._left_to = left_to
        self._own: dict[str, Says] = {}
        """Those that this run has begun and may need again, with the least that each says."""

    def read(self, seq: int, updates: bytes | None, deadline: float) -> Says:
        return Says(count_saved(self._cluster, self._name(seq, updates), deadline) if seq <= self._left_to else 0)

    def says(self, seq: int, updates: bytes | None, deadline: float) -> Says:
        """Counts one that this run has begun to write, too."""
        if self._own and (own := self._own.get(self._name(seq, updates))) is not None:
            return max(own, Says.REFUSED)
        return self.read(seq, updates, deadline)

    def may_stand(self, seq: int, updates: bytes | None, deadline: float) -> bool:
        return Says.NOTHING < self.says(seq, updates, deadline) < Says.WITHDRAWN

    def write(self, seq: int, updates: bytes | None, says: Says, deadline: float) -> None:
        name = self._name(seq, updates)
        for count in range(self._own.setdefault(name, Says.NOTHING) + 1, says + 1):
            if isinstance(refusal := send(self._cluster, name, count, Sending(EMPTY), deadline), Invalid | Denied):
                raise refusal
            self._own[name] = Says(count)

    def withdraw(self, seq: int, updates: bytes | None, deadline: float) -> None:
        """The batch, or some batch under the number, is saved after all."""
        if self.may_stand(seq, updates, deadline):
            self.write(seq, updates, Says.WITHDRAWN, deadline)
        if updates:
            self._own.clear()

    def _name(self, seq: int, updates: bytes | None) -> str:
        return "note-" + hashlib.sha256(to_json([self._writer, seq]) + (updates or b"")).hexdigest()[:32]
