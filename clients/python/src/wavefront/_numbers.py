"""Gives a writer's batches their numbers, so that a repeat of the program gives each the same again.

A refused batch takes no number. A repeat cannot work out which were refused, since the graph may have changed, and the
cluster compares only a writer's last 64 batches. So a run leaves notes for later ones.

Ctrl-C may interrupt this code anywhere, and each step can be repeated.
"""

from typing import TypeAlias

from ._cluster import Cluster
from ._errors import AlreadySaved, Denied, Invalid, Rejected, Unsettled
from ._notes import Notes, Says
from ._sending import EMPTY, Sending, count_saved, send
from ._values import Receipt

Outcome: TypeAlias = Receipt | Exception


class Numbers:
    def __init__(self, cluster: Cluster, name: str, *, is_drawn: bool) -> None:
        """A name that was just drawn has had no earlier run, and will have no later one."""
        self.name = name
        self._is_drawn = is_drawn
        self._cluster = cluster
        self._notes = Notes(cluster, name, left_to=0) if is_drawn else None
        self._free = 1
        """The first number that is not known to be used."""
        self._voids = range(0)
        """The last numbers that were seen to be void."""
        self._saved_at_last = b""
        """The last saved batch, if an equal one was refused before it."""

    def settle(self, batch: Sending, next_seq: int, deadline: float) -> tuple[Outcome, int]:
        """The batch's outcome, and the `next_seq` after it."""
        try:
            if self._notes is None:
                self._free = count_saved(self._cluster, self.name, deadline) + 1
                self._notes = Notes(self._cluster, self.name, left_to=self._free)
            return self._settle(batch, next_seq, self._notes, deadline)
        except (Invalid, Denied) as error:
            if batch.is_in_doubt:
                raise Unsettled(f"the batch may or may not be saved, so call settle(): {error}") from error
            return error, next_seq

    def _settle(self, batch: Sending, next_seq: int, notes: Notes, deadline: float) -> tuple[Outcome, int]:
        seq = self._skip_voids(next_seq, notes, deadline)
        is_repeat = seq < self._free and not batch.was_new
        batch.was_new = not is_repeat
        if self._saved_at_last not in (b"", batch.updates) and seq == self._free:
            # That was a retry or another row, which only the program knows. If a repeat has one too many, it is here.
            notes.write(next_seq, self._saved_at_last, Says.REFUSED, deadline)
        answer = send(self._cluster, self.name, seq, batch, deadline)
        if isinstance(answer, Invalid | Denied) and batch.is_in_doubt and seq == self._free:
            # An earlier attempt may be on its way still. The cluster saves only that or an empty batch.
            notes.write(seq, None, Says.REFUSED, deadline)
            if self._skip_voids(next_seq, notes, deadline) == seq:
                return self._settle(batch, next_seq, notes, deadline)
            seq, batch.is_in_doubt = seq + 1, False
        # The cluster compares any batch with the saved one, unless the token may not write it.
        if isinstance(answer, Denied) and seq < self._free:
            answer = AlreadySaved("the batch was saved by an earlier attempt, or by an earlier run")
        if is_repeat and isinstance(answer, AlreadySaved | Rejected):
            match notes.read(next_seq, batch.updates, deadline):
                case Says.REFUSED:
                    return Invalid("the batch was invalid when it was first sent, and the writer went on"), next_seq
                case Says.DENIED:
                    return Denied("the batch was denied when it was first sent, and the writer went on"), next_seq
        if isinstance(answer, Receipt | AlreadySaved):
            self._free = max(self._free, seq + 1)
            if batch.updates != self._saved_at_last:
                self._saved_at_last = batch.updates if notes.says(next_seq, batch.updates, deadline) else b""
            notes.withdraw(next_seq, batch.updates, deadline)
            return answer, seq + 1
        if isinstance(answer, Invalid | Denied) and seq == self._free and not self._is_drawn:
            notes.write(next_seq, batch.updates, Says.DENIED if isinstance(answer, Denied) else Says.REFUSED, deadline)
        return answer, next_seq

    def _skip_voids(self, next_seq: int, notes: Notes, deadline: float) -> int:
        """The first number that was not given up for an empty batch. Saves that, if only its note is there yet."""
        seq = self._voids.stop if self._voids.start == next_seq else next_seq
        while notes.may_stand(seq, None, deadline):
            notes.write(seq, None, Says.REFUSED, deadline)
            answer = send(self._cluster, self.name, seq, Sending(EMPTY), deadline)
            if isinstance(answer, Invalid | Denied):
                raise answer
            self._free = max(self._free, seq + 1)
            if isinstance(answer, Rejected):
                notes.withdraw(seq, None, deadline)
                break
            seq += 1
            self._voids = range(next_seq, seq)
        return seq
