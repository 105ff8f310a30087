"""Shows that the judge can fail: each forgery of a sound record must break its rule."""

from collections.abc import Callable, Iterator
from pathlib import Path

from . import safety
from .record import Json, Record, load


def _frame(record: Record, stream: str) -> Json:
    frames = [frame for frame in record["frame"] if frame["stream"] == stream and "grid/count" in frame["values"]]
    return frames[len(frames) // 2]


def _value_off_by_one(record: Record) -> None:
    _frame(record, "rust/1")["values"]["grid/count"] += 1


def _glitch(record: Record) -> None:
    _frame(record, "python/1")["values"]["grid/imbalance"] = 7


def _update_lost(record: Record) -> None:
    record["sent"][9]["updates"].append(["in/tx/0", 0, 0])


def _update_applied_twice(record: Record) -> None:
    next(sent for sent in record["sent"] if len(sent["updates"]) > 3)["updates"].pop(0)


def _second_place(record: Record) -> None:
    record["receipt"].append(record["receipt"][9] | {"index": 10**6})


def _frame_left_out(record: Record) -> None:
    record["frame"].remove(_frame(record, "rust/1"))


def _frame_repeated(record: Record) -> None:
    record["frame"].append(_frame(record, "python/1"))


def _stale_read(record: Record) -> None:
    next(read for read in record["read"] if read["wanted"] is None)["asked"] = record["read"][-1]["t"]


def _commit_forgotten(record: Record) -> None:
    record["committed"].append({"name": "rust-named", "wave": 10**9, "t": 0})


def _other_time(record: Record) -> None:
    record["receipt"][9]["time_ms"] += 1


def _wrong_explanation(record: Record) -> None:
    record["explanation"][0]["signals"][0]["before"] = -(10**15)


def _change_in_another_wave(record: Record) -> None:
    record["applied"][0]["wave"] = record["read"][-1]["wave"]


def _row_lost(record: Record) -> None:
    record["rows"][-1]["readings"].append([0, 1])


def _ended_name_applied_again(record: Record) -> None:
    next(sent for sent in record["sent"] if "@until-" in sent["writer"])["updates"].clear()


def _event_lost(record: Record) -> None:
    batches = (sent["updates"] for sent in record["sent"] if sent["writer"].startswith("meters-"))
    updates = next(updates for updates in batches if any(update[0] == "metered/events" for update in updates))
    updates.extend(list(updates))


def _reading_dropped_unseen(record: Record) -> None:
    record["set-aside"][0]["signals"].clear()


def _backup_too_old(record: Record) -> None:
    record["restored"][0]["backup_asked"] = record["read"][-1]["t"]


def _read_by_time_too_early(record: Record) -> None:
    next(read for read in record["read"] if "at_ms" in read)["at_ms"] += 1000


def _keyed_frames(record: Record) -> list[Json]:
    return [frame for frame in record["keyed-frame"] if not frame["snapshot"] and frame["values"]]


def _key_unchanged(record: Record) -> None:
    next(iter(_keyed_frames(record)[0]["values"].values()))["changed"].popitem()


def _keyed_frame_left_out(record: Record) -> None:
    for frame in _keyed_frames(record)[:100:10]:
        record["keyed-frame"].remove(frame)


def _key_lost(record: Record) -> None:
    record["keyed-read"][-1]["values"]["book/out/0"]["keys"].popitem()


_KEYED_FORGERIES: dict[Callable[[Record], None], str] = {
    _key_unchanged: "glitch-free",
    _keyed_frame_left_out: "in-order",
    _key_lost: "glitch-free",
}
_FORGERIES: dict[Callable[[Record], None], str] = {
    _value_off_by_one: "glitch-free",
    _glitch: "glitch-free",
    _update_lost: "glitch-free",
    _update_applied_twice: "glitch-free",
    _second_place: "exactly-once",
    _frame_left_out: "in-order",
    _frame_repeated: "in-order",
    _stale_read: "fresh",
    _commit_forgotten: "named-sink",
    _other_time: "wave-time",
    _wrong_explanation: "history",
    _change_in_another_wave: "live-change",
    _row_lost: "import",
    _ended_name_applied_again: "glitch-free",
    _event_lost: "glitch-free",
    _reading_dropped_unseen: "set-aside",
    _backup_too_old: "backup",
    _read_by_time_too_early: "history",
}


def forgeries(path: Path) -> Iterator[tuple[str, bool]]:
    """Each forgery's name, and whether it was found."""
    for forge, rule in (_FORGERIES | (_KEYED_FORGERIES if load(path)["keyed-read"] else {})).items():
        record = load(path)
        forge(record)
        yield forge.__name__.strip("_"), any(broken == rule for broken, _ in safety.violations(record))
