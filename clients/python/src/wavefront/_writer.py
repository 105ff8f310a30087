"""Numbers batches, and sends each again under the same number until an answer settles it."""

import threading
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from ._cluster import Cluster, deadline_after
from ._errors import AlreadySaved, Denied, Error, Invalid, Rejected, Unreachable, Unsettled
from ._transport import Request, post
from ._values import Json, Receipt, Update


@dataclass
class _Batch:
    seq: int
    request: Request
    is_in_doubt: bool = False
    """Some attempt was not refused for certain."""


class Writer:
    """Writes batches exactly once and in order, one at a time. Threads may share it, and then take turns."""

    def __init__(self, cluster: Cluster, name: str, next_seq: int) -> None:
        self._cluster = cluster
        self._name = name
        self._next_seq = next_seq
        self._open: _Batch | None = None
        self._lock = threading.Lock()

    @property
    def name(self) -> str:
        return self._name

    @property
    def next_seq(self) -> int:
        """The `seq` of the first batch that is not known to be saved."""
        return self._next_seq

    def write(self, updates: Iterable[Update] | Mapping[str, Json], *, timeout: float | None = None) -> Receipt:
        """Saves the updates in one wave, or none of them. Without a `timeout` in seconds, it never gives up.

        After `Unsettled`, or an interruption such as Ctrl-C, call `settle` before the next write.
        """
        if isinstance(updates, Mapping):
            updates = [Update(source, value) for source, value in updates.items()]
        listed = [_as_json(update) for update in updates]
        with self._lock:
            if self._open:
                raise Unsettled(f"batch {self._open.seq} is not settled, so this one was not sent: call settle() first")
            self._open = _Batch(self._next_seq, self._request(self._next_seq, listed))
            return self._settle(self._open, deadline_after(timeout))

    def settle(self, *, timeout: float | None = None) -> Receipt | None:
        """Goes on with the batch that `write` left open. Returns None if there is none."""
        with self._lock:
            return self._settle(self._open, deadline_after(timeout)) if self._open else None

    def _request(self, seq: int, updates: list[dict[str, Json]]) -> Request:
        return post("/v1/write", {"writer": self._name, "seq": seq, "updates": updates})

    def _settle(self, batch: _Batch, deadline: float) -> Receipt:
        try:
            return self._save(batch, deadline)
        except Unreachable as error:
            raise Unsettled(f"batch {batch.seq} may or may not be saved, so call settle(): {error}") from error

    def _save(self, batch: _Batch, deadline: float) -> Receipt:
        try:
            receipt = self._send(batch, deadline)
        except AlreadySaved:
            self._next_seq, self._open = batch.seq + 1, None
            raise
        except (Invalid, Denied):
            if batch.is_in_doubt:
                self._fence(batch, deadline)
            self._open = None
            raise
        except Rejected:
            self._open = None
            raise
        self._next_seq, self._open = batch.seq + 1, None
        return receipt

    def _fence(self, batch: _Batch, deadline: float) -> None:
        """An earlier attempt may have got through before the graph or the token changed, or may be on its way still.

        An empty batch under the same number decides it: the cluster saves only one of the two.
        """
        try:
            self._send(_Batch(batch.seq, self._request(batch.seq, [])), deadline)
        except (Invalid, Denied) as error:
            raise Unsettled(f"batch {batch.seq} may or may not be saved, so call settle(): {error}") from error
        except (AlreadySaved, Rejected) as error:
            if isinstance(error, Rejected) and error.expected is not None:
                return
            self._next_seq, self._open = batch.seq + 1, None
            raise AlreadySaved(f"batch {batch.seq} was saved by an earlier attempt, whose answer was lost") from error
        self._next_seq = batch.seq + 1

    def _send(self, batch: _Batch, deadline: float) -> Receipt:
        def attempt(node: str, patience_s: float) -> Receipt:
            was_in_doubt, batch.is_in_doubt = batch.is_in_doubt, True
            sent_at = time.monotonic()
            try:
                saved = self._cluster.transport.call(node, batch.request, patience_s)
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
