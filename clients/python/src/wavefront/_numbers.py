"""Gives a writer's batches their numbers, so that a repeat of the program gives each the same again.

A refused batch takes no number. A repeat cannot work out which were refused, since the graph may have changed, and the
cluster compares only a writer's last 64 batches. So a run leaves notes for later ones.

Ctrl-C may interrupt this code anywhere, and each step can be repeated.
"""

import hashlib
from typing import TypeAlias

from ._cluster import Cluster
from ._doubts import Doubts
from ._errors import AlreadySaved, Denied, Invalid, Rejected, Unsettled
from ._leads import Lead
from ._notes import Notes, Says
from ._sending import EMPTY, Sending, count_saved, send
from ._trust import Trust
from ._values import Receipt

Outcome: TypeAlias = Receipt | Exception

_LEFT_OUT = "the batch was {} when it was first sent, and the writer went on"
_IN_DOUBT = (
    "the batch was not sent: an earlier run was told that an equal one was {}, and then saved one, "
    "so this one may be counted already. If it is a new one, write it again"
)
_UNNOTED = (
    "an earlier client took the number {}, and the cluster cannot compare its batch with this one. "
    "If that client was version 0.3.0, or left out no refused batch, call vouch() once and write this batch again. "
    "Otherwise go on after the last batch that it saved, with next_seq={}"
)


def _error(says: Says, message: str) -> Invalid | Denied:
    return Denied(message.format("denied")) if says is Says.DENIED else Invalid(message.format("invalid"))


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
        self._lead = Lead()
        self._doubts: Doubts | None = None
        self._trust: Trust | None = None

    def vouch(self, deadline: float) -> None:
        self._begin(deadline)
        if self._trust:
            self._trust.vouch(deadline)

    def _begin(self, deadline: float) -> Notes:
        if self._notes is None:
            self._free = count_saved(self._cluster, self.name, deadline) + 1
            notes = Notes(self._cluster, self.name, left_to=self._free)
            self._trust, self._notes = Trust(notes, self._free - 1), notes
        return self._notes

    def settle(self, batch: Sending, next_seq: int, deadline: float) -> tuple[Outcome, int]:
        """The batch's outcome, and the `next_seq` after it."""
        try:
            notes = self._begin(deadline)
            self._doubts = self._doubts or Doubts(notes, next_seq, deadline)
            return self._settle(batch, next_seq, notes, self._doubts, deadline)
        except (Invalid, Denied) as error:
            if batch.is_in_doubt:
                raise Unsettled(f"the batch may or may not be saved, so call settle(): {error}") from error
            return error, next_seq

    def _settle(
        self, batch: Sending, next_seq: int, notes: Notes, doubts: Doubts, deadline: float
    ) -> tuple[Outcome, int]:
        def refuse(error: Invalid | Denied, *, is_noted: bool = False) -> tuple[Outcome, int]:
            says = Says.DENIED if isinstance(error, Denied) else Says.REFUSED
            if not is_noted:
                notes.write(next_seq, digest, says, deadline)
            self._lead.add(digest, says)
            doubts.after_refused(next_seq, batch, digest, says, deadline)
            return error, next_seq

        seq = self._skip_voids(next_seq, notes, deadline)
        is_repeat = seq < self._free and not batch.was_new
        batch.was_new = not is_repeat
        digest = hashlib.sha256(batch.updates).digest()
        if seq == self._free:
            if says := doubts.owed(next_seq, batch, digest, deadline):
                return refuse(_error(says, _IN_DOUBT))
            if self._trust:
                self._trust.before_new(deadline)
            doubts.before_new(next_seq, digest, deadline)
            for other, says in self._lead.met_before(digest).items():
                notes.write(next_seq, other, says, deadline)
        answer = send(self._cluster, self.name, seq, batch, deadline)
        if isinstance(answer, Invalid | Denied) and batch.is_in_doubt and seq == self._free:
            # An earlier attempt may be on its way still. The cluster saves only that or an empty batch.
            notes.write(seq, None, Says.REFUSED, deadline)
            if self._skip_voids(next_seq, notes, deadline) == seq:
                return self._settle(batch, next_seq, notes, doubts, deadline)
            seq, batch.is_in_doubt = seq + 1, False
        # The cluster compares any batch with the saved one, unless the token may not write it.
        if isinstance(answer, Denied) and seq < self._free:
            answer = AlreadySaved("the batch was saved by an earlier attempt, or by an earlier run")
        if is_repeat and isinstance(answer, AlreadySaved | Rejected):
            says = notes.read(next_seq, digest, deadline)
            if says in (Says.REFUSED, Says.DENIED):
                return refuse(_error(says, _LEFT_OUT), is_noted=True)
            if isinstance(answer, AlreadySaved) and self._trust and not self._trust.covers(seq, deadline):
                return Rejected(_UNNOTED.format(seq, self._free), self._free), next_seq
        if isinstance(answer, Receipt | AlreadySaved):
            self._free = max(self._free, seq + 1)
            has_note = bool(notes.says(next_seq, digest, deadline))
            self._lead = self._lead.after_saved(seq, digest, has_note=has_note)
            if is_repeat:
                doubts.after_repeated(next_seq, digest, deadline, has_note=has_note)
            doubts.after_saved(seq, digest, deadline)
            notes.withdraw(next_seq, digest, deadline)
            return answer, seq + 1
        if isinstance(answer, Invalid | Denied) and seq == self._free and not self._is_drawn:
            return refuse(answer)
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
