"""Works out where a repeat may meet a batch that has no number left.

If a batch is refused and an equal one is saved next, a repeat takes the first for the saved one. It is then ahead, and
meets the batches that follow under later numbers. How far depends on whether equal batches in a row were retries, which
only the program knows. So this follows two repeats: a slow one that makes every call, and a fast one without retries.

Ctrl-C may interrupt this code anywhere, and each step can be repeated.
"""

from dataclasses import dataclass, field, replace

from ._notes import Says


@dataclass
class _Calls:
    digest: bytes
    says: Says
    count: int = 1


@dataclass
class Lead:
    _saved_seq: int = 0
    _calls: list[_Calls] = field(default_factory=list)
    """Those that the slow repeat has yet to make once it has taken `_saved_seq`."""
    _fast: int = 0
    """How many of them the fast one has made by then."""
    _carried: int = 0
    """How many were made under earlier numbers. The others have their notes."""

    def met_before(self, digest: bytes) -> dict[bytes, Says]:
        """The other batches that a repeat may bring to the next number, if this one gets it."""
        end = self._find(digest, self._fast, self._carried)
        return {calls.digest: calls.says for calls in self._calls[:end] if calls.digest != digest}

    def add(self, digest: bytes, says: Says) -> None:
        """A call under the next number, and what a repeat is to say if it has no number for it."""
        if len(self._calls) > self._carried and self._calls[-1].digest == digest:
            self._calls[-1].count += 1
        else:
            self._calls.append(_Calls(digest, says))

    def after_saved(self, seq: int, digest: bytes, *, has_note: bool) -> "Lead":
        if seq == self._saved_seq:
            return self
        after = replace(self, _calls=self._calls[:-1] + [replace(last) for last in self._calls[-1:]])
        calls, end = after._calls, len(after._calls)
        if has_note and self._find(digest, 0, end) == end:
            after.add(digest, Says.REFUSED)  # By an earlier run.
        after.add(digest, Says.REFUSED)
        slow, fast = after._find(digest, 0, end), after._find(digest, self._fast, end) + 1
        calls[slow] = replace(calls[slow], count=calls[slow].count - 1)
        made = slow + (calls[slow].count == 0)
        return Lead(seq, calls[made:], fast - made, len(calls) - made)

    def _find(self, digest: bytes, start: int, end: int) -> int:
        return next((place for place in range(start, end) if self._calls[place].digest == digest), end)
