"""Tells which of a writer's numbers were taken by runs that noted their refusals.

If a run left a batch out without a note, and the cluster can no longer compare it, a repeat takes it for a saved one.
It is then a number ahead, and counts a batch twice. So this client notes how many batches a writer had before its own.

Ctrl-C may interrupt this code anywhere, and each step can be repeated.
"""

from ._notes import Notes

_NOTED = b"noted"
"""Comes after the notes of that count, one for each of its bits that is set."""
_BIT = b"bit"
_VOUCHED = b"vouched"


class Trust:
    def __init__(self, notes: Notes, saved: int) -> None:
        """`saved` is how many batches the writer had when this run began."""
        self._notes = notes
        self._saved = saved
        self._is_noted = False
        self._unnoted: int | None = None

    def before_new(self, deadline: float) -> None:
        if not self._is_noted and not self._notes.is_marked(0, _NOTED, deadline):
            for bit in range(self._saved.bit_length()):
                if self._saved >> bit & 1:
                    self._notes.mark(bit, _BIT, deadline)
            self._notes.mark(0, _NOTED, deadline)
        self._is_noted = True

    def covers(self, seq: int, deadline: float) -> bool:
        if self._unnoted is None:
            self._unnoted = self._count_unnoted(deadline)
        return seq > self._unnoted

    def vouch(self, deadline: float) -> None:
        self._notes.mark(0, _VOUCHED, deadline)
        self._unnoted = 0

    def _count_unnoted(self, deadline: float) -> int:
        if self._notes.is_marked(0, _VOUCHED, deadline):
            return 0
        if not self._notes.is_marked(0, _NOTED, deadline):
            return self._saved
        return sum(1 << bit for bit in range(self._saved.bit_length()) if self._notes.is_marked(bit, _BIT, deadline))
