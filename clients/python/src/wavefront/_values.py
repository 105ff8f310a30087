"""What is written and what is read."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple, Protocol, Self, TypeAlias, TypeVar

from ._errors import NoValue
from ._spellings import Spellings

Json: TypeAlias = "int | float | bool | str | Sequence[Json] | Mapping[str, Json] | None"
Key: TypeAlias = int | str
"""A number, or a name if its key space has names."""
Only: TypeAlias = Literal["true", "error", "true,error"]
T = TypeVar("T")
_TOO_MANY_KEYS = re.compile(r"it has \d+ keys, and a snapshot holds \d+: name some")


@dataclass(frozen=True, slots=True)
class Update:
    source: str
    value: Json
    """With `at_ms`, `None` withdraws the reading."""
    key: Key | None = None
    """A keyed source needs one. To any other, none is the same as 0."""
    at_ms: int | None = None
    """When the reading was taken, in Unix milliseconds."""
    revision: int = 0
    """Of readings with one source, key and `at_ms`, the highest revision stands, and among equals the latest."""
    until_ms: int | None = None
    """The end of the reading's interval."""
    quality: Literal["actual", "estimated"] = "actual"
    """Every actual reading ranks above every estimate, whatever their revisions."""


class Array(Protocol):
    """Such as NumPy's."""

    def tolist(self) -> Any: ...


@dataclass(frozen=True, slots=True)
class Series:
    """One reading for each step, and none where there is `None`, NaN or a masked entry."""

    source: str
    values: "Sequence[Json] | Array"
    at_ms: int
    """Of the first."""
    step_ms: int
    key: Key | None = None
    intervals: bool = False
    """Whether each reading lasts until the next step."""
    revision: int = 0
    quality: Literal["actual", "estimated"] = "actual"


@dataclass(frozen=True, slots=True, order=True)
class Receipt:
    """Where a saved batch landed."""

    wave: int
    time_ms: int
    index: int
    """The batch's place in the wave."""


@dataclass(frozen=True, slots=True)
class SignalError:
    """Stands in for the value of a signal that has none in this wave."""

    cause: str

    def __bool__(self) -> bool:
        # Otherwise `if frame.values["alarm"]` would take an error for an alarm.
        raise NoValue(f"an error is neither true nor false: {self.cause}")


@dataclass(frozen=True, slots=True)
class Frame:
    """The values of one wave: those that changed, or all in a snapshot. Every earlier wave is complete."""

    wave: int
    time_ms: int
    snapshot: bool
    values: "Mapping[str, Json | SignalError]"
    removed: tuple[str, ...] = ()
    """The matching signals that a change of the graph removed in this wave."""

    def get(self, name: str, kind: type[T]) -> T | None:
        """None if the signal is not in this frame. Raises `NoValue` if it shows an error or is not of this type."""
        if name not in self.values:
            return None
        value = self.values[name]
        if isinstance(value, SignalError):
            raise NoValue(f"{name!r} has no value: {value.cause}")
        if type(value) is not kind:
            raise NoValue(f"{name!r} is {value!r}, which is no {kind.__name__}")
        return value

    @classmethod
    def from_json(cls, frame: dict[str, Any]) -> Self:
        values = {name: _value(value) for name, value in frame["values"].items()}
        return cls(
            frame["wave"], frame["time_ms"], frame.get("snapshot", False), values, tuple(frame.get("removed", ()))
        )


@dataclass(slots=True)
class Keyed:
    """A copy of a keyed signal, which the frames keep up to date."""

    values: "dict[Key, Json | SignalError]" = field(default_factory=dict)
    error: SignalError | None = None
    """Why the values are not up to date: the reactor's last run failed, or the snapshot had too many keys."""
    _spellings: Spellings | None = field(default=None, init=False, repr=False, compare=False)

    def apply(self, value: "Json | SignalError") -> Self:
        """Takes the signal's value in the next frame."""
        # No change makes up for a snapshot that is missing.
        is_whole = isinstance(value, Mapping) and "keys" in value
        lasting = (
            self.error if self.error is not None and not is_whole and _TOO_MANY_KEYS.match(self.error.cause) else None
        )
        if isinstance(value, SignalError):
            self.error = value if lasting is None else lasting
            return self
        if not isinstance(value, Mapping) or not isinstance(keys := value.get("keys", value.get("changed")), Mapping):
            raise NoValue(f"{value!r} is not the value of a keyed signal")
        if is_whole:
            self.values.clear()
            self._spellings = None
        self.error = SignalError(cause) if isinstance(cause := value.get("error"), str) else lasting
        for text, new in keys.items():
            key = _key(text)
            if not is_whole and key not in self.values:
                self._spellings = self._spellings or Spellings(self.values)
                if (former := self._spellings.former(key, self.values, stays=new is not None)) is not None:
                    self.values.pop(former, None)
            if new is None:
                self.values.pop(key, None)
            else:
                self.values[key] = _value(new)
        return self


@dataclass(frozen=True, slots=True)
class Statement:
    """How much a running total grew in one period."""

    start_ms: int
    end_ms: int
    amount: "Json | SignalError"
    revision: int
    difference: int | float | None = None
    """Only an `invoice` has this and the rest. It is the amount less that of the revision before."""
    complete: bool | None = None
    """Whether the meter has reported up to the period's end, and left no gap in it."""
    lines: Mapping[str, Mapping[str, int | float]] | None = None
    """The `quantity` and the `amount` of each line, by its name."""
    missing_ms: int | None = None
    """How much of the period lies between the meter's intervals. This and the next are `None` where unknown."""
    estimated_ms: int | None = None
    """How much of it estimates cover."""


class Estimate(NamedTuple):
    """The row of a reading that was not measured. It unpacks like any other."""

    at_ms: int
    value: "Json | SignalError"


Row: TypeAlias = "tuple[int, Json | SignalError] | Statement"


@dataclass(frozen=True, slots=True)
class Rows:
    """A signal's past, all of one wave. A row is a time with a value, which may be an `Estimate`, or a `Statement`."""

    wave: int
    rows: Sequence[Row]
    """Of a plain signal, or of the key that was named."""
    keys: Mapping[Key, Sequence[Row]]
    """Otherwise, those of each key that has some."""
    forgotten_until_ms: int | None = None
    """A source's updates from before this time may be missing, since they are not kept."""

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        keys = {_key(key): list(map(_row, rows)) for key, rows in answer.get("keys", {}).items()}
        return cls(answer["wave"], list(map(_row, answer.get("rows", ()))), keys, answer.get("forgotten_until_ms"))


@dataclass(frozen=True, slots=True)
class Gap:
    """Times for which a key has no actual reading."""

    start_ms: int
    end_ms: int
    cause: Literal["missing", "estimated", "forgotten"]


@dataclass(frozen=True, slots=True)
class Gaps:
    """A source's gaps, all of one wave."""

    wave: int
    rows: Sequence[Gap]
    """Of the key that was named."""
    keys: Mapping[Key, Sequence[Gap]]
    """Otherwise, those of each key that has some."""

    @classmethod
    def from_json(cls, answer: dict[str, Any]) -> Self:
        keys = {_key(key): [Gap(*row) for row in rows] for key, rows in answer.get("keys", {}).items()}
        return cls(answer["wave"], [Gap(*row) for row in answer.get("rows", ())], keys)


def _key(text: str) -> Key:
    """Digits are a name only if they are too many for a key."""
    return int(text) if text.isascii() and text.isdigit() and int(text) < 2**64 else text


def _row(row: list[Any] | dict[str, Any]) -> Row:
    if isinstance(row, dict):
        details = [row.get(name) for name in ("difference", "complete", "lines", "missing_ms", "estimated_ms")]
        return Statement(row["start_ms"], row["end_ms"], _value(row["amount"]), row["revision"], *details)
    return Estimate(row[0], _value(row[1])) if row[2:] else (row[0], _value(row[1]))


def _value(value: Json) -> "Json | SignalError":
    if isinstance(value, dict) and len(value) == 1 and isinstance(value.get("error"), str):
        return SignalError(value["error"])
    return value
