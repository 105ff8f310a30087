"""Alters a sound record, to show that the judge notices."""

from collections.abc import Callable, Iterator
from pathlib import Path

from promises.record import Json, Record, load

from .safety import MAIN_SINK, Judge


def _changes(record: Record, signal: str, stream: str = MAIN_SINK) -> Iterator[Json]:
    """The newest first."""
    values = (it["values"] for it in reversed(record["frame"]) if it["stream"] == stream)
    return (it[signal]["changed"] for it in values if it.get(signal, {}).get("changed"))


def _add_one(signal: str, field: str | None = None) -> Callable[[Record], None]:
    def forge(record: Record) -> None:
        changed = next(_changes(record, signal))
        key = next(iter(changed))
        (changed[key] if field else changed)[field or key] += 1

    return forge


def _lose(writer: str) -> Callable[[Record], None]:
    def forge(record: Record) -> None:
        max((it["updates"] for it in record["sent"] if it["writer"] == writer), key=len).clear()

    return forge


def _apply_twice(record: Record) -> None:
    batch = next(it for it in record["sent"] if it["writer"] == "live-0" and it["updates"][0]["source"] == "pulse")
    batch["updates"] *= 2


def _alter_old_reading(record: Record) -> None:
    next(it for it in record["series"] if "keys" in it)["keys"]["0"] += 1


def _show_odd_copy(record: Record) -> None:
    changed = list(_changes(record, "odd", "odd-0/1"))[-1]
    changed[next(iter(changed))] = 1


def _skip_wave(record: Record) -> None:
    record["frame"].remove([it for it in record["frame"] if it["stream"] == MAIN_SINK][9])


_FORGERIES: dict[str, Callable[[Record], object]] = {
    "a bill that is one too high": _add_one("bill"),
    "a group that is one too high": _add_one("feeder/used"),
    "a wrong statement": _add_one("monthly", "amount"),
    "a skipped revision": _add_one("feeder/daily", "revision"),
    "a frame that lacks a key": lambda record: next(_changes(record, "used")).popitem(),
    "a statement that never came": lambda record: next(_changes(record, "monthly")).popitem(),
    "corrections that nobody sent": _lose("corrector-0"),
    "moves that nobody sent": _lose("mover"),
    "a lost update of a user's kind": _apply_twice,
    "an old reading that has changed": _alter_old_reading,
    "the output of the copy that differs": _show_odd_copy,
    "a skipped wave": _skip_wave,
    "a stale read": lambda record: record["read"][0].update(asked=record["read"][-1]["t"]),
    "an edit from another date": lambda record: record["edit"][0].update(from_ms=0),
    "new rules before the upgrade's finish": lambda record: record["finished"].clear(),
}


def forgeries(path: Path) -> Iterator[tuple[str, bool]]:
    for name, forge in _FORGERIES.items():
        forge(record := load(path))
        yield name, any(Judge(record).violations())
