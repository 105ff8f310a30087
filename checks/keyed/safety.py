"""Replays the acknowledged batches in the model, and compares every answer with the model at its wave."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from fnmatch import fnmatchcase
from functools import cache
from itertools import accumulate, pairwise

import numpy as np

from promises.record import Json, Record

from .graph import Meters, graph
from .model import GROUPS, Model

Violation = tuple[str, str]
STATEMENTS = ("monthly", "feeder/daily")
MAIN_SINK = "keys/1"


@cache
def _selects(patterns: str, signal: str) -> bool:
    return any(fnmatchcase(signal, pattern) for pattern in patterns.split(","))


def _by_key(value: object) -> dict[int | None, object]:
    if isinstance(value, dict) and not value.get("error"):
        return {int(key): it for key, it in (value.get("keys") or value.get("changed", {})).items()}
    return {None: [pair for pair in value if pair[1]] if isinstance(value, list) else value}


def _order(record: Record) -> Iterator[Violation]:
    places: dict[tuple[str, int], tuple[int, int]] = {}
    for receipt in record["receipt"]:
        place = receipt["wave"], receipt["index"]
        if places.setdefault((receipt["writer"], receipt["seq"]), place) != place:
            yield "exactly-once", f"a second receipt differs: {receipt}"
    for (writer, seq), place in places.items():
        if places.get((writer, seq - 1), (0, 0)) >= place:
            yield "exactly-once", f"batch {seq} of {writer} is out of order"
    positions = {it["stream"]: it["after"] for it in record["open"]}
    for frame in record["frame"]:
        if positions[frame["stream"]] not in (None, frame["wave"] - 1):
            yield "in-order", f"{frame['stream']} went from {positions[frame['stream']]} to {frame['wave']}"
        positions[frame["stream"]] = frame["wave"]
    seen = sorted((it["t"], it["wave"]) for kind in ("receipt", "frame", "read", "series") for it in record[kind])
    newest = list(accumulate((wave for _, wave in seen), max, initial=0))
    for answer in record["read"] + record["series"]:
        if "wave" not in answer["query"] and answer["wave"] < newest[bisect_left(seen, (answer["asked"], 0))]:
            yield "fresh", f"{answer['query']} got the old wave {answer['wave']}"
    times = sorted({(it["wave"], it["time_ms"]) for kind in ("receipt", "frame", "read") for it in record[kind]})
    for earlier, later in pairwise(times):
        if earlier[0] == later[0] or earlier[1] > later[1]:
            yield "wave-time", f"{earlier} and {later}"


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.meters = record, Meters(*record["meters"][0]["fields"])
        self.model, self.compared = Model(self.meters), Counter[str]()
        self._signals = [it["name"] for it in graph(self.meters)["reactors"]]
        self._patterns = {it["stream"]: ",".join(it["patterns"]) for it in record["open"]}
        self._issued: dict[tuple[str, int, int], Json] = {}

    def violations(self) -> Iterator[Violation]:
        record, model = self.record, self.model
        yield from (
            (it["rule"], f"{it['what']}: {it['got']}") for it in record["answer"] if it["got"] not in it["allowed"]
        )
        yield from _order(record)
        sent = {(it["writer"], it["seq"]): it["updates"] for it in record["sent"]}
        batches: defaultdict[int, dict[int, Json]] = defaultdict(dict)
        for receipt in record["receipt"]:
            batches[receipt["wave"]][receipt["index"]] = receipt
        answers = defaultdict(list)
        for answer in record["frame"] + record["read"] + record["series"] + record["restored"]:
            answers[answer["wave"]].append(answer)
        editions = {it["values"].get("edition"): it["wave"] for it in record["frame"] if it["stream"] == MAIN_SINK}
        edits = {editions.get(it["edition"]): it for it in record["edit"]}
        if None in edits:
            yield "live-change", f"{edits[None]} never showed"
        counts = {it["wave"]: it["values"].get("grid/count") for it in record["frame"] if it["stream"] == "rust/1"}
        before, after = next(((it["before"], it["after"]) for it in record["finished"]), (2**64, 2**64))
        counts_as = 1
        for wave in sorted(batches.keys() | answers.keys()):
            updates = [
                (it if isinstance(it, dict) else dict(zip(("source", "key", "value"), it, strict=True)), receipt)
                for _, receipt in sorted(batches[wave].items())
                for it in sent[receipt["writer"], receipt["seq"]]
            ]
            # The next release's `count` counts twice, from one wave of `upgrade finish` on.
            events = sum(it["source"] == "in/tx/0" for it, _ in updates)
            is_doubled = events and model.values["grid/count"].get(None, 0) == (counts.get(wave) or 0) - 2 * events
            counts_as = 2 if wave > after or (wave > before and is_doubled) else counts_as
            for update, receipt in updates:
                model.take(update, receipt["time_ms"], counts_as)
            if edit := edits.get(wave):
                model.edit(edit["edition"], edit["from_ms"], edit["night_price"])
            changed = model.end_wave()
            for answer in answers[wave]:
                found = self._series(answer) if answer["event"] == "series" else self._frame(answer, changed)
                where = answer.get("stream") or f"{answer['event']} {answer['query']}"
                yield from ((rule, f"wave {wave}, {where}: {what}") for rule, what in found)
        yield from self._last_statements()

    def _frame(self, frame: Json, changed: set[tuple[str, int | None]]) -> Iterator[Violation]:
        query = frame.get("query") or {"signals": self._patterns[frame["stream"]]}
        only = {None, *map(int, str(query["keys"]).split(","))} if "keys" in query else None
        for signal in (it for it in self._signals if _selects(query["signals"], it)):
            shown = _by_key(frame["values"][signal]) if signal in frame["values"] else {}
            right = self.model.values[signal]
            if signal in STATEMENTS:
                yield from self._issues(frame, signal, shown)
                continue
            due = set(right) if frame.get("snapshot") else {key for name, key in changed if name == signal}
            for key in (due & only if only else due) | shown.keys():
                value = shown.get(key, "nothing") or 0
                self.compared["values"] += 1
                if signal == "odd" and "its twins disagreed" in str(value):
                    self.compared["quarantined keys"] += 1
                elif value != right.get(key, 0):
                    yield "glitch-free", f"{signal}[{key}] is {value}, not {right.get(key, 0)}"
                elif value and key not in due:
                    yield "glitch-free", f"{signal}[{key}] has not changed"

    def _issues(self, frame: Json, signal: str, shown: dict[int | None, object]) -> Iterator[Violation]:
        """A snapshot may show a statement of an earlier wave."""
        for key, it in () if frame.get("snapshot") else shown.items():
            if key is None or not isinstance(it, dict) or "start_ms" not in it:
                yield "statements", f"{signal}[{key}] is {it}"
                continue
            if (it["end_ms"], it["amount"]) == (0, 0):
                continue
            yield from self._statement(signal, key, it)
            if frame["stream"] == MAIN_SINK:
                last = self._issued.get((signal, key, it["start_ms"]), {"revision": -1, "amount": 0})
                difference = it["amount"] - last["amount"]
                if it["revision"] != last["revision"] + 1 or it.get("difference", difference) != difference:
                    yield "statements", f"{signal}[{key}] has {it} after {last}"
                self._issued[signal, key, it["start_ms"]] = it

    def _bounds(self, signal: str) -> list[int]:
        return self.model.calendar.months if signal == "monthly" else self.model.calendar.days

    def _statement(self, signal: str, key: int, statement: Json) -> Iterator[Violation]:
        number = self._bounds(signal).index(statement["start_ms"])
        right: Json = {"end_ms": self._bounds(signal)[number + 1]}
        if signal == "monthly":
            lines = self.model.lines(key, number)
            right |= {"lines": lines, "amount": sum(line["amount"] for line in lines.values())}
        else:
            right["amount"] = int(self.model.daily[GROUPS.index(key), number])
        self.compared["statements"] += 1
        if any(statement.get(field, it) != it for field, it in right.items()):
            yield "statements", f"{signal}[{key}] states {statement}, not {right}"

    def _all_periods(self, signal: str, key: int, stated: dict[int, Json], from_ms: int) -> Iterator[Violation]:
        for start_ms, end_ms in pairwise(self._bounds(signal)):
            if from_ms <= start_ms and end_ms <= self.meters.end_ms:
                yield from self._statement(signal, key, stated.get(start_ms, {"start_ms": start_ms, "amount": 0}))

    def _last_statements(self) -> Iterator[Violation]:
        """The last that the sink got for each period is right, so none was left out."""
        for signal, keys in zip(STATEMENTS, (self.meters.keys, GROUPS), strict=True):
            for key in keys:
                stated = {at: it for at in self._bounds(signal) if (it := self._issued.get((signal, key, at)))}
                yield from ((rule, f"at the end, {what}") for rule, what in self._all_periods(signal, key, stated, 0))

    def _series(self, answer: Json) -> Iterator[Violation]:
        query = answer["query"]
        signal, from_ms = query["signal"], query["from_ms"]
        shown = {query["key"]: answer["rows"]} if "key" in query else {int(k): it for k, it in answer["keys"].items()}
        for key in shown if "key" in query else {*shown, *(GROUPS if signal == "feeder/daily" else self.meters.keys)}:
            rows = shown.get(key, [])
            if signal in STATEMENTS:
                yield from self._all_periods(signal, key, {it["start_ms"]: it for it in rows}, from_ms)
                continue
            right = self._rows(key, query)
            self.compared["rows"] += len(right)
            if rows != (right if isinstance(rows, list) else digest(right)):
                wrong = isinstance(rows, list) and next(
                    (it for it in zip(rows, right, strict=False) if it[0] != it[1]), 0
                )
                yield "series", f"the rows of key {key} differ: {wrong or 'in number or digest'}"

    def _rows(self, key: int, query: Json) -> list[list[int]]:
        if query["signal"] == "dial":
            times, values = self.model.readings["dial", key].standing()
        else:
            parts = self.model.parts(key)
            times, values = parts.starts, getattr(parts, query["signal"])
        inside = (query["from_ms"] <= times) & (times < query["to_ms"])
        rows: list[list[int]] = np.column_stack([times[inside], values[inside]]).tolist()
        if "step_ms" not in query:
            return rows
        steps = Counter[int]()
        for at_ms, amount in rows:
            steps[at_ms - (at_ms - query["from_ms"]) % query["step_ms"]] += amount
        return [[at_ms, amount] for at_ms, amount in steps.items() if amount]


def digest(rows: list[list[int]]) -> int:
    """Stands in the record for a key's rows, when all readings are read back."""
    return hash(tuple(map(tuple, rows)))
