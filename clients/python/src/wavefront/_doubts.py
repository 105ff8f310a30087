"""Keeps a repeat that may be ahead from saving a batch twice where the earlier run ended.

A run was refused a batch and then saved an equal one, as a retry or as another row. Its repeat takes the first call
for the saved one, so its next equal batch may be the second row or a new one. Only a different batch could tell.
Until then a repeat is given as many refusals as that run went on from, before an equal batch gets a new number.

Ctrl-C may interrupt this code anywhere, and each step can be repeated.
"""

from dataclasses import dataclass

from ._notes import Notes, Says
from ._sending import Sending

_AHEAD = b"ahead"
"""A program that has stored this number may be ahead."""
_GIVEN = b"given"
"""How many of the refusals it has had there."""
_ANY_NUMBER = 0


@dataclass
class _Refusals:
    says: Says = Says.NOTHING
    count: int = 0
    last: Sending | None = None
    noted: int = 0


class Doubts:
    def __init__(self, notes: Notes, next_seq: int, deadline: float) -> None:
        self._notes = notes
        self._own: dict[bytes, _Refusals] = {}
        self._earlier: dict[bytes, _Refusals] = {}
        self._began_ahead = next_seq > 1 and notes.tally(next_seq, _AHEAD, deadline) > 0

    def owed(self, next_seq: int, batch: Sending, digest: bytes, deadline: float) -> Says:
        """The refusal that this batch must get instead of a new number."""
        self._inherit(digest, deadline)
        if (earlier := self._earlier.get(digest)) is None:
            return Says.NOTHING
        if self._began_ahead and digest not in self._own:
            self._own[digest] = _Refusals(earlier.says, self._notes.tally(next_seq, digest + _GIVEN, deadline))
        own = self._own.get(digest, _Refusals())
        return earlier.says if own.count - (own.last is batch) < earlier.count else Says.NOTHING

    def before_new(self, next_seq: int, digest: bytes, deadline: float) -> None:
        if (own := self._own.get(digest)) and own.noted < own.count:
            self._notes.raise_tally(next_seq, digest + bytes([own.says]), own.count, deadline)
            own.noted = own.count

    def after_refused(self, next_seq: int, batch: Sending, digest: bytes, says: Says, deadline: float) -> None:
        own = self._own.get(digest, _Refusals())
        own = self._own[digest] = _Refusals(says, own.count + (own.last is not batch), batch)
        if digest in self._earlier:
            self._notes.raise_tally(next_seq, digest + _GIVEN, own.count, deadline)

    def after_repeated(self, next_seq: int, digest: bytes, deadline: float, *, has_note: bool) -> None:
        self._inherit(digest, deadline)
        if has_note or self._own or self._earlier:
            self._learn(next_seq, digest, deadline)

    def after_saved(self, seq: int, digest: bytes, deadline: float) -> None:
        if digest not in self._own and digest not in self._earlier:
            self._own, self._earlier, self._began_ahead = {}, {}, False
        elif self._may_be_ahead():
            self._notes.raise_tally(seq + 1, _AHEAD, 1, deadline)

    def _inherit(self, digest: bytes, deadline: float) -> None:
        if self._began_ahead and digest not in self._earlier:
            self._learn(_ANY_NUMBER, digest, deadline)

    def _learn(self, seq: int, digest: bytes, deadline: float) -> None:
        for says in Says.REFUSED, Says.DENIED:
            count = self._notes.tally(seq, digest + bytes([says]), deadline)
            if count > self._earlier.get(digest, _Refusals()).count:
                self._notes.raise_tally(_ANY_NUMBER, digest + bytes([says]), count, deadline)
                self._earlier[digest] = _Refusals(says, count)

    def _may_be_ahead(self) -> bool:
        return any(self._own.get(digest, _Refusals()).count < it.count for digest, it in self._earlier.items())
