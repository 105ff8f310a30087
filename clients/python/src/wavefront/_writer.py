"""Holds each batch for the thread that gave it, until it is settled and that thread knows.

Ctrl-C may interrupt this code at any call or loop. So each step records its result at once, and can be repeated.
"""

import math
import secrets
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Set
from dataclasses import dataclass, field
from decimal import Decimal
from numbers import Real
from operator import index
from types import NoneType
from typing import Any, TypeAlias

from ._cluster import Cluster, deadline_after
from ._errors import Invalid, NotSent, Unreachable, Unsettled
from ._forks import inherited
from ._numbers import Numbers, Outcome
from ._sending import Sending
from ._transport import to_json
from ._values import Json, Receipt, Series, Update

_Updates: TypeAlias = Iterable[Update | Series] | Mapping[str, Json]


@dataclass(eq=False)
class _Batch:
    given: _Updates
    is_iterator_used: bool = False
    sending: Sending = field(default_factory=lambda: Sending(b""))
    outcome: Outcome | None = None
    is_left: bool = False
    """Its `write` ended without the outcome."""
    is_reported: bool = False


class _OfThread(threading.local):
    offered: tuple[_Updates, ...] = ()
    """What `write` was given, until it is a batch."""
    batch: _Batch | None = None


class Writer:
    """Writes batches exactly once and in order, one at a time. Threads may share it, and then take turns."""

    def __init__(self, cluster: Cluster, name: str | None, next_seq: int, ending: str = "") -> None:
        """Without a `name` it draws one, with this `ending`."""
        self._cluster = cluster
        self._drawn_ending = ending if name is None else None
        self._begin(name, next_seq)
        inherited.add(self)

    def start_afresh(self) -> None:
        """Two processes that wrote under one name would take each other's batches for repeats."""
        if self._drawn_ending is None:
            self._begin(self.name, self._next_seq)
        else:
            self._begin(None, 1)

    def _begin(self, name: str | None, next_seq: int) -> None:
        drawn = f"{secrets.token_hex(8)}{self._drawn_ending}"
        self._numbers = Numbers(self._cluster, drawn if name is None else name, is_drawn=name is None)
        self._next_seq = next_seq
        self._own = _OfThread()
        self._queue: list[_Batch] = []
        """The first without an outcome has the number `next_seq`. Whichever thread has the turn sends it."""
        self._turn = threading.RLock()

    @property
    def name(self) -> str:
        return self._numbers.name

    @property
    def next_seq(self) -> int:
        """The `seq` of the first batch that is not known to be saved."""
        return self._next_seq

    def write(
        self, updates: Iterable[Update | Series] | Mapping[str, Json], *, timeout: float | None = None
    ) -> Receipt:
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

    def vouch(self, *, timeout: float | None = None) -> None:
        """Notes for good that this writer's earlier clients were version 0.3.0, or left out no refused batch."""
        with self._turn:
            self._numbers.vouch(deadline_after(timeout))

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
            batch.sending.updates = to_json([_as_json(update) for update in batch.given])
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
                batch.outcome, self._next_seq = self._numbers.settle(batch.sending, self._next_seq, deadline)
                batch.given, batch.sending.updates = (), b""
                return


def _as_json(update: Update | Series) -> dict[str, Json]:
    fields: dict[str, Json] = {"source": update.source}
    numbers = {"key": update.key, "at_ms": update.at_ms, "revision": update.revision or None}
    if isinstance(update, Series):
        fields |= {"values": _readings(update), "intervals": update.intervals}
        numbers["step_ms"] = update.step_ms
    else:
        fields["value"] = _plain(update.value)
        if fields["value"] is None and update.value is not None:
            raise Invalid(f"the value for {update.source!r} is masked or missing: only None withdraws a reading")
        numbers["until_ms"] = update.until_ms
    if update.quality != "actual":
        fields["quality"] = update.quality
    for name, number in numbers.items():
        if number is not None:
            # A key or a time that was taken from an array is no `int`.
            fields[name] = index(number) if hasattr(number, "__index__") else number
    return fields


def _readings(series: Series) -> list[Json]:
    # A table, such as a DataFrame, would give the names of its columns.
    if isinstance(series.values, Mapping | Set | str) or hasattr(series.values, "columns"):
        raise Invalid(f"the values of a Series are a list or an array, and not a {type(series.values).__name__}")
    given: Any = series.values
    # Such as an xarray's `DataArray`, whose items are arrays again.
    array = given.__array__() if hasattr(given, "__array__") and not hasattr(given, "tolist") else given
    # Arrow keeps its nulls beside the values, and its array may have any value in their place.
    items = given.to_pylist() if hasattr(given, "to_pylist") else _plain(array)
    if not isinstance(items, Iterable):
        raise Invalid("the values of a Series are a list or an array, and not a single value")
    values = list(items)
    # The usual case needs no step of Python for each value.
    if set(map(type, values)) <= {int, NoneType}:
        return values
    values = [None if _is_missing(value) else value for value in map(_plain, values)]
    if not hasattr(array, "tolist"):
        return values
    # A larger float may be an int that was rounded. One of unknown width is held to 32 bits.
    width = getattr(getattr(array, "dtype", array), "itemsize", 4)
    exact_below = {2: 2**11, 4: 2**24}.get(width, 2**53)
    # One NaN turns all ints of an array into floats. A source of floats takes ints too.
    return [int(it) if isinstance(it, float) and it.is_integer() and abs(it) < exact_below else it for it in values]


def _is_missing(value: object) -> bool:
    """Any other value is sent, or refused."""
    if isinstance(value, Real | Decimal) and not isinstance(value, int):
        return math.isnan(value)
    return type(value).__name__ in ("NAType", "NaTType")


def _plain(value: Any) -> Any:
    """What is NumPy's, as Python's own numbers and lists."""
    return value.tolist() if hasattr(value, "tolist") else value
