"""Judges a record by the promises that hold however slow the machines are."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from . import books, workload
from .record import Json, Record
from .truth import Truth, Values, imported_rows, parse, select, values_of

Violations = Iterator[tuple[str, str]]
"""Each is a rule and what broke it."""


def violations(record: Record) -> Violations:
    for answer in record["answer"]:
        if answer["got"] not in answer["allowed"]:
            yield answer["rule"], f"{answer['what']}: got {answer['got']!r}, not one of {answer['allowed']}"
    if not record["read"]:
        yield "recovers", "no read was answered"
        return
    truth = Truth(record)
    for check in (_receipts, _times, _streams, _reads, _explanations, _changes, _imports, _set_aside, _restores):
        yield from check(record, truth)
    yield from books.violations(record, truth)


def _compare(rule: str, what: str, got: Values, due: Values) -> Violations:
    wrong = [name for name in sorted(got | due) if repr(got.get(name, ...)) != repr(due.get(name, ...))]
    if wrong:
        listed = "; ".join(f"{name} is {got.get(name, 'absent')}, not {due.get(name, 'absent')}" for name in wrong[:4])
        yield rule, f"{what}: {len(wrong)} wrong: {listed}"


def _receipts(record: Record, truth: Truth) -> Violations:
    places: dict[tuple[str, int], tuple[int, int]] = {}
    owners: dict[tuple[int, int], tuple[str, int]] = {}
    for receipt in record["receipt"]:
        batch, place = (receipt["writer"], receipt["seq"]), (receipt["wave"], receipt["index"])
        if places.setdefault(batch, place) != place:
            yield "exactly-once", f"the batch {batch} is at {places[batch]} and at {place}"
        if owners.setdefault(place, batch) != batch:
            yield "exactly-once", f"{place} holds both {owners[place]} and {batch}"
    for earlier, later in pairwise(sorted(places)):
        if earlier[0] == later[0] and places[earlier] >= places[later]:
            yield "exactly-once", f"the batch {later} applies before {earlier}"
    for sent in record["sent"]:
        place_of_sent = places.get((sent["writer"], sent["seq"]))
        if place_of_sent is None:
            yield "recovers", f"batch {sent['seq']} of {sent['writer']} was never acknowledged"
        elif place_of_sent[0] <= truth.newest_heard(sent["t"]):
            yield "in-order", f"batch {sent['seq']} of {sent['writer']} is in a wave that was over before it was sent"


def _times(record: Record, truth: Truth) -> Violations:
    for event in record["receipt"] + record["frame"] + record["read"]:
        if event["time_ms"] != truth.times[event["wave"]]:
            yield "wave-time", f"wave {event['wave']} has two times"
    for earlier, later in pairwise(truth.waves):
        if truth.times[later] < truth.times[earlier]:
            yield "wave-time", f"time falls from wave {earlier} to {later}"


def _snapshot(what: str, frame: Json, patterns: list[str], oldest: int, truth: Truth) -> Violations:
    if frame["wave"] < oldest:
        yield "fresh", f"{what} is of wave {frame['wave']}, but {oldest} was known before the request"
    due = select(truth.state(frame["wave"]), patterns)
    yield from _compare("glitch-free", f"{what}, wave {frame['wave']}", values_of(frame), due)


def _streams(record: Record, truth: Truth) -> Violations:
    frames = defaultdict(list)
    for frame in record["frame"]:
        if frame["wave"] <= truth.last_wave:
            frames[frame["stream"]].append(frame)
    for opened in record["open"]:
        if frames[opened["stream"]]:
            yield from _stream(opened, frames[opened["stream"]], record, truth)


def _stream(opened: Json, frames: list[Json], record: Record, truth: Truth) -> Violations:
    what, patterns, first = f"the sink {opened['stream']}", opened["patterns"], frames[0]

    def last_commit(event: str, before: float) -> int:
        return max((c["wave"] for c in record[event] if c["name"] == opened["name"] and c["t"] < before), default=0)

    # A commit that was sent and not answered may or may not count.
    settled, tried = last_commit("committed", opened["t"]), last_commit("commit", first["t"])
    if first["wave"] <= settled:
        yield "named-sink", f"{what} starts at wave {first['wave']}, but {settled} was committed"
    if first.get("snapshot"):
        if opened["after"] is not None or settled:
            yield "in-order", f"{what} resumed, but got a snapshot"
        yield from _snapshot(what, first, patterns, truth.newest_heard(opened["t"]), truth)
        position, frames = first["wave"], frames[1:]
    elif opened["after"] is None and not tried:
        yield "in-order", f"{what} starts without a snapshot"
        return
    else:
        position = max(opened["after"] or 0, min(tried, first["wave"] - 1))
    for frame in frames:
        wave = frame["wave"]
        if wave <= position or frame.get("snapshot"):
            yield "in-order", f"{what} goes from wave {position} to {wave}, or has a second snapshot"
        for skipped in truth.between(position, wave):
            if opened["every_wave"] or select(truth.changes[skipped], patterns):
                yield "in-order", f"{what} leaves out wave {skipped}"
        yield from _compare(
            "glitch-free", f"{what}, wave {wave}", values_of(frame), select(truth.changes[wave], patterns)
        )
        position = wave


def _reads(record: Record, truth: Truth) -> Violations:
    for read in record["read"]:
        if read["wanted"] not in (None, read["wave"]):
            yield "history", f"a read of wave {read['wanted']} gave wave {read['wave']}"
        if "at_ms" in read:
            due = truth.waves[bisect_right(truth.waves, read["at_ms"], key=truth.times.__getitem__) - 1]
            if read["wave"] != due:
                yield "history", f"a read at {read['at_ms']} gave wave {read['wave']}, not {due}"
        oldest = truth.newest_heard(read["asked"]) if read["wanted"] is None else 0
        yield from _snapshot(f"a read of {read['patterns']}", read, read["patterns"], oldest, truth)


def _explanations(record: Record, truth: Truth) -> Violations:
    for told in record["explanation"]:
        wave = told["wanted"]
        if wave > truth.last_wave:
            continue
        what = f"the explanation of {told['signal']} in wave {wave}"
        if told["wave"] != wave or told["changed"] != (told["signal"] in truth.changes[wave]):
            yield "history", f"{what} is of wave {told['wave']}, and says changed = {told['changed']}"
        version = truth.value("version", wave)
        assert isinstance(version, int)
        inputs = {reactor["name"]: reactor["inputs"] for reactor in workload.graph(version)["reactors"]}
        written = defaultdict(list)
        for writer, seq, updates in truth.batches[wave]:
            for source, key, value, *_ in updates:
                written[source].append((writer, seq, key, value))
        for account in told["signals"]:
            name = account["name"]
            got: Values = {"before": parse(account["before"]), "value": parse(account["value"])}
            due: Values = {"before": truth.value(name, wave - 1), "value": truth.value(name, wave)}
            yield from _compare("history", f"{what}, at {name}", got, due)
            causes = {cause for cause in inputs.get(name, []) if cause in truth.changes[wave] or written[cause]}
            if set(account["causes"]) != causes:
                yield "history", f"{what} gives {name} the causes {account['causes']}, not {sorted(causes)}"
            listed = [(u["writer"].rpartition(":")[2], u["seq"], u["key"], u["value"]) for u in account["updates"]]
            if listed != written[name]:
                yield "history", f"{what} gives {name} the updates {listed}, not {written[name]}"


def _changes(record: Record, truth: Truth) -> Violations:
    versions = [changes["version"] for changes in truth.changes.values() if "version" in changes]
    if versions != [applied["version"] for applied in record["applied"]]:
        yield "live-change", f"{len(record['applied'])} changes were applied in turn, but sinks saw {versions}"
    for applied in record["applied"]:
        wave, version = applied["wave"], applied["version"]
        if wave is not None and truth.changes.get(wave, {}).get("version") != version:
            yield "live-change", f"version {version} was said to be in force from wave {wave}, but did not begin there"


def _imports(record: Record, truth: Truth) -> Violations:
    for series in workload.IMPORTED:
        rows, signal = len(imported_rows(record, series)), f"{series}/count"
        if (counted := truth.value(signal, truth.last_wave)) != rows:
            yield "import", f"{signal}: {counted} of {rows} rows were imported"
        if (counted := record["read"][-1]["values"].get(signal, rows)) != rows:
            yield "import", f"{signal}: the last read counts {counted} of {rows} rows"


def _set_aside(record: Record, truth: Truth) -> Violations:
    for told in record["set-aside"]:
        counts: Values = {signal["name"]: signal["count"] for signal in told["signals"]}
        yield from _compare("set-aside", "the counts of readings set aside", counts, dict(truth.set_aside))


def _restores(record: Record, truth: Truth) -> Violations:
    def timeless(values: Values) -> Values:
        return {name: value for name, value in values.items() if name not in workload.ON_THE_CLOCK}

    for restored in record["restored"]:
        got, oldest = timeless(values_of(restored)), truth.newest_heard(restored["backup_asked"])
        alike = [
            w for w in truth.between(oldest - 1, truth.last_wave) if truth.value("grid/count", w) == got["grid/count"]
        ]
        if not any(timeless(truth.state(wave)) == got for wave in alike):
            yield "backup", f"the restored cluster has the state of no wave from {oldest} on"
            for wave in alike[:1]:
                yield from _compare("backup", f"beside wave {wave}", got, timeless(truth.state(wave)))
        if restored["wave"] <= truth.last_wave:
            yield "backup", f"the restored cluster went back to wave {restored['wave']}"
