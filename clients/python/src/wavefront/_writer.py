"""Numbers batches, and sends each again under the same number until an answer settles it.

Ctrl-C may interrupt this code at any call or loop. So each step records its result at once, and can be repeated.
"""

import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import TypeAlias

from ._cluster import Cluster, deadline_after
from ._errors import AlreadySaved, Denied, Error, Invalid, NotSent, Rejected, Unreachable, Unsettled
from ._transport import Request, to_json
from ._values import Json, Receipt, Update

_Updates: TypeAlias = Iterable[Update] | Mapping[str, Json]
_Outcome: TypeAlias = Receipt | Exception


@dataclass(eq=False)
class _Batch:
    given: _Updates
    is_iterator_used: bool = False
    encoded: bytes = b""
    is_in_doubt: bool = False
    """Some attempt under its number was not refused for certain."""
    outcome: _Outcome | None = None
    is_left: bool = False
    """Its `write` ended without the outcome."""
    is_reported: bool = False


class _OfThread(threading.local):
    offered: tuple[_Updates, ...] = ()
    """What `write` was given, until it is a batch."""
    batch: _Batch | None = None


class Writer:
    """Writes batches exactly once and in order, one at a time. Threads may share it, and then take turns."""

    def __init__(self, cluster: Cluster, name: str, next_seq: int) -> None:
        self._cluster = cluster
        self._name = name
        self._next_seq = next_seq
        self._own = _OfThread()
        self._queue: list[_Batch] = []
        """The first without an outcome has the number `next_seq`. Whichever thread has the turn sends it."""
        self._turn = threading.RLock()

    @property
    def name(self) -> str:
        return self._name

    @property
    def next_seq(self) -> int:
        """The `seq` of the first batch that is not settled."""
        return self._next_seq

    def write(self, updates: Iterable[Update] | Mapping[str, Json], *, timeout: float | None = None) -> Receipt:
        """Saves the updates in one wave, or none of them. Without a `timeout` in seconds, it never gives up.

        After `Unsettled`, or an interruption such as Ctrl-C, call `settle` before the thread's next write.
        """
        self._own.offered += (updates,)
        batch = self._own_batch()
        assert batch is not None
        return self._finish(batch, timeout)

    def settle(self, *, timeout: float | None = None) -> Receipt | None:
        """Goes on with the batch that this thread left open, or else another's. Returns None if there is none."""
        left = [batch for batch in self._queue.copy() if batch.is_left and not batch.is_reported]
        batch = self._own_batch() or (left[0] if left else None)
        return self._finish(batch, timeout) if batch else None

    def _own_batch(self) -> _Batch | None:
        own = self._own
        # An outcome that another thread has fetched stays at hand here until the writer's next batch.
        if own.batch and own.batch.is_reported and (own.offered or own.batch not in self._queue):
            own.batch = None
        if own.offered and own.batch is None:
            own.batch, own.offered = _Batch(own.offered[0]), own.offered[1:]
        if own.offered:
            own.offered = ()
            raise NotSent("the last batch is not settled, so this one was not sent: call settle(), and write it again")
        return own.batch

    def _finish(self, batch: _Batch, timeout: float | None) -> Receipt:
        try:
            deadline = deadline_after(timeout)
            if batch.outcome is None and batch not in self._queue:
                self._enqueue(batch)
            while (outcome := batch.outcome) is None:
                self._take_turn(batch, deadline)
        except BaseException:
            batch.is_left = True
            raise
        if isinstance(outcome, Exception):
            batch.is_reported, self._own.batch = True, None
            raise outcome
        batch.is_reported, self._own.batch = True, None
        return outcome

    def _enqueue(self, batch: _Batch) -> None:
        try:
            if isinstance(batch.given, Mapping):
                batch.given = [Update(source, value) for source, value in batch.given.items()]
            if batch.is_iterator_used:
                raise NotSent("the batch's iterator was interrupted, so it was not sent: write all of it again")
            batch.is_iterator_used = isinstance(batch.given, Iterator)
            batch.given, batch.is_iterator_used = list(batch.given), False
            batch.encoded = to_json([_as_json(update) for update in batch.given])
        except Exception as error:
            batch.outcome = error
        else:
            self._queue.append(batch)

    def _take_turn(self, own: _Batch, deadline: float) -> None:
        """Settles the first open batch, whoever's it is."""
        try:
            if self._turn.acquire(timeout=min(max(deadline - time.monotonic(), 0), threading.TIMEOUT_MAX)):
                self._settle_first(own, deadline)
            elif own.outcome is None:
                raise Unsettled("the batch is not known to be saved, as its turn has not come, so call settle()")
        except Unreachable as error:
            raise Unsettled(f"the batch may or may not be saved, so call settle(): {error}") from error
        finally:
            # Only the lock knows whether this thread got it, and Ctrl-C could come in `suppress`.
            try:  # noqa: SIM105
                self._turn.release()
            except RuntimeError:
                pass

    def _settle_first(self, own: _Batch, deadline: float) -> None:
        for batch in self._queue.copy():
            if batch.is_reported and not own.is_left:
                self._queue.remove(batch)
            elif batch.outcome is None and own.outcome is None:
                outcome, takes_number = self._decide(batch, deadline)
                batch.outcome, self._next_seq = outcome, self._next_seq + takes_number
                batch.given, batch.encoded = (), b""
                return

    def _decide(self, batch: _Batch, deadline: float) -> tuple[_Outcome, bool]:
        """The batch's outcome, and whether it uses up its number."""
        try:
            request = self._request(batch.encoded)
        except Invalid as error:
            return error, False
        try:
            return self._send(batch, request, deadline), True
        except AlreadySaved as error:
            return error, True
        except (Invalid, Denied, Rejected) as error:
            return self._fence(batch, error, deadline)

    def _fence(self, batch: _Batch, refusal: Error, deadline: float) -> tuple[_Outcome, bool]:
        """Saves an empty batch in place of a refused one.

        An earlier attempt may be on its way still, and the cluster saves only one of the two. It is done without such
        a doubt too, so that a program which repeats its batches gives them the same numbers, whatever faults it meets.
        """
        was_in_doubt = batch.is_in_doubt
        if isinstance(refusal, Rejected) and refusal.expected is not None:
            return refusal, False
        try:
            self._send(batch, self._request(b"[]"), deadline)
        except (Invalid, Denied) as error:
            if batch.is_in_doubt:
                raise Unsettled(f"the batch may or may not be saved, so call settle(): {error}") from error
            return refusal, False
        except AlreadySaved as error:
            return refusal if isinstance(refusal, Invalid) else error, True
        except Rejected as error:
            # The cluster compares any batch with the saved one, unless the token may not write it.
            if isinstance(refusal, Denied) and was_in_doubt and error.expected is None:
                return AlreadySaved("the batch was saved by an earlier attempt, whose answer was lost"), True
            return refusal, False
        if isinstance(refusal, Rejected):
            return Invalid(f"batch {self._next_seq} was refused when it was first sent, and saved as empty"), True
        return refusal, True

    def _request(self, updates: bytes) -> Request:
        body = b'{"writer":%b,"seq":%b,"updates":%b}' % (to_json(self._name), to_json(self._next_seq), updates)
        return Request("POST", "/v1/write", body)

    def _send(self, batch: _Batch, request: Request, deadline: float) -> Receipt:
        def attempt(node: str, patience_s: float) -> Receipt:
            was_in_doubt, batch.is_in_doubt = batch.is_in_doubt, True
            sent_at = time.monotonic()
            try:
                saved = self._cluster.transport.call(node, request, patience_s)
            except Error:
                batch.is_in_doubt = was_in_doubt
                raise
            now = time.monotonic()
            self._cluster.routes.took(now, now - sent_at)
            return Receipt(saved["wave"], saved["time_ms"], saved["index"])

        return self._cluster.retry(attempt, deadline)


def _as_json(update: Update) -> dict[str, Json]:
    fields: dict[str, Json] = {"source": update.source, "value": update.value}
    if update.key:
        fields["key"] = update.key
    if update.at_ms is not None:
        fields["at_ms"] = update.at_ms
    if update.revision:
        fields["revision"] = update.revision
    return fields
