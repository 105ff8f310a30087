"""What a writer's run leaves in the cluster for its repeats: that a batch was refused, or that a number is void.

A note is a writer of its own that saves only empty batches, and their count is what it says.
"""

import hashlib
import re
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
    """Each is about the batch with this `digest` at `seq`, or without `digest` about the number itself."""

    def __init__(self, cluster: Cluster, writer: str, left_to: int) -> None:
        """No earlier run has left a note past the number `left_to`."""
        self._cluster = cluster
        self._writer = writer
        self._ending = "".join(re.findall(r"@until-[0-9]+$", writer))
        self._left_to = left_to
        self._own: dict[str, Says] = {}
        """Those that this run has begun and may need again, with the least that each says."""

    def read(self, seq: int, digest: bytes | None, deadline: float) -> Says:
        return Says(count_saved(self._cluster, self._name(seq, digest), deadline) if seq <= self._left_to else 0)

    def says(self, seq: int, digest: bytes | None, deadline: float) -> Says:
        """Counts one that this run has begun to write, too."""
        if self._own and (own := self._own.get(self._name(seq, digest))) is not None:
            return max(own, Says.REFUSED)
        return self.read(seq, digest, deadline)

    def may_stand(self, seq: int, digest: bytes | None, deadline: float) -> bool:
        return Says.NOTHING < self.says(seq, digest, deadline) < Says.WITHDRAWN

    def write(self, seq: int, digest: bytes | None, says: Says, deadline: float) -> None:
        name = self._name(seq, digest)
        for count in range(self._own.setdefault(name, Says.NOTHING) + 1, says + 1):
            self._save(name, count, deadline)
            self._own[name] = Says(count)

    def withdraw(self, seq: int, digest: bytes | None, deadline: float) -> None:
        """The batch, or some batch under the number, is saved after all."""
        if self.may_stand(seq, digest, deadline):
            self.write(seq, digest, Says.WITHDRAWN, deadline)
        if digest:
            self._own.clear()

    def tally(self, seq: int, what: bytes, deadline: float) -> int:
        """A note that says just a number."""
        return count_saved(self._cluster, self._name(seq, what), deadline)

    def raise_tally(self, seq: int, what: bytes, to: int, deadline: float) -> None:
        for count in range(self.tally(seq, what, deadline) + 1, to + 1):
            self._save(self._name(seq, what), count, deadline)

    def is_marked(self, number: int, what: bytes, deadline: float) -> bool:
        """A note about the whole writer, whose name ends when the writer's does."""
        return count_saved(self._cluster, self._name(number, what) + self._ending, deadline) > 0

    def mark(self, number: int, what: bytes, deadline: float) -> None:
        self._save(self._name(number, what) + self._ending, 1, deadline)

    def _save(self, name: str, count: int, deadline: float) -> None:
        if isinstance(refusal := send(self._cluster, name, count, Sending(EMPTY), deadline), Invalid | Denied):
            raise refusal

    def _name(self, seq: int, digest: bytes | None) -> str:
        return "note-" + hashlib.sha256(to_json([self._writer, seq]) + (digest or b"")).hexdigest()[:32]
