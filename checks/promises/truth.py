"""What every wave must have held, given the receipts."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from fnmatch import fnmatchcase
from functools import cache
from itertools import accumulate

from . import workload
from .model import Failed, Model, Value
from .record import Dated, Json, Late, Record, Update

Values = dict[str, Value | None]


def parse(value: object) -> Value:
    if isinstance(value, int):
        return value
    return Failed(value["error"].partition(": ")[0] if isinstance(value, dict) else f"not a value: {value!r}")


def values_of(frame: Json) -> Values:
    return {name: parse(value) for name, value in frame["values"].items()} | dict.fromkeys(frame.get("removed", []))


def imported_rows(record: Record, series: str) -> list[Update]:
    events = (event for event in record["rows"] if event["series"] == series)
    source = f"{series}/meter"
    return [
        Late(source, key, value) if event.get("are_late") else (source, key, value)
        for event in events
        for key, value in event["readings"]
    ]


@cache
def _matches(name: str, patterns: tuple[str, ...]) -> bool:
    return any(fnmatchcase(name, pattern) for pattern in patterns)


def select(values: Values, patterns: Iterable[str]) -> Values:
    patterns = tuple(patterns)
    return {name: value for name, value in values.items() if _matches(name, patterns)}


class Truth:
    """Receipts place the batches. Imports, changes of the graph and a batch whose name ended while it was in doubt
    have none that is sure to arrive, so their places come from signals. All else about them is then checked."""

    def __init__(self, record: Record) -> None:
        heard = sorted(record["receipt"] + record["frame"] + record["read"], key=lambda event: event["t"])
        self._heard_at = [event["t"] for event in heard]
        self._newest = list(accumulate((event["wave"] for event in heard), max))
        self.times: dict[int, int] = {event["wave"]: event["time_ms"] for event in heard}
        # Sinks stop at different waves after the last read, so there some waves may be unknown.
        self.last_wave: int = max(read["wave"] for read in record["read"])
        self.waves = sorted(wave for wave in self.times if wave <= self.last_wave)

        sent = {(batch["writer"], batch["seq"]): batch["updates"] for batch in record["sent"]}
        places = {(r["writer"], r["seq"]): (r["wave"], r["index"]) for r in reversed(record["receipt"])}
        self.batches: defaultdict[int, list[tuple[str, int, list[Update | Dated]]]] = defaultdict(list)
        for writer, seq in sorted(places, key=places.__getitem__):
            self.batches[places[writer, seq][0]].append((writer, seq, sent[writer, seq]))

        self.changes: dict[int, Values] = {}
        self._history: defaultdict[str, list[tuple[int, Value | None]]] = defaultdict(list)
        self._evaluate(record)

    def _evaluate(self, record: Record) -> None:
        def shown(signal: str) -> dict[int, int]:
            frames = (frame for frame in record["frame"] if not frame.get("snapshot"))
            return {f["wave"]: f["values"][signal] for f in frames if isinstance(f["values"].get(signal), int)}

        versions, brief_values = shown("version"), shown("brief/meter")
        lapsed = {event["value"] for event in record["lapsed"]}
        row_counts = {series: shown(f"{series}/count") for series in workload.IMPORTED}
        rows = {series: imported_rows(record, series) for series in workload.IMPORTED}
        model, imported = Model(), dict.fromkeys(workload.IMPORTED, 0)
        self._keep(0, model.wave(0, [], workload.graph(0)))
        for wave in self.waves:
            updates = [update for _, _, batch in self.batches[wave] for update in batch]
            updates = [update for update in updates if update[0] not in workload.BOOK_SOURCES]
            for series, counts in row_counts.items():
                updates += rows[series][imported[series] : counts.get(wave, 0)]
                imported[series] = max(imported[series], counts.get(wave, 0))
            if brief_values.get(wave) in lapsed:
                lapsed.remove(brief_values[wave])
                updates.append(("brief/meter", 0, brief_values[wave]))
            graph = workload.graph(versions[wave]) if wave in versions else None
            self.changes[wave] = model.wave(self.times[wave], updates, graph)
            self._keep(wave, self.changes[wave])
        self.set_aside = model.metering.set_aside

    def _keep(self, wave: int, changes: Values) -> None:
        for name, value in changes.items():
            self._history[name].append((wave, value))

    def value(self, name: str, wave: int) -> Value | None:
        history = self._history.get(name, [])
        count = bisect_right(history, wave, key=lambda entry: entry[0])
        return history[count - 1][1] if count else None

    def state(self, wave: int) -> Values:
        return {name: value for name in self._history if (value := self.value(name, wave)) is not None}

    def between(self, after: int, before: int) -> list[int]:
        return self.waves[bisect_right(self.waves, after) : bisect_left(self.waves, before)]

    def newest_heard(self, before: float) -> int:
        count = bisect_left(self._heard_at, before)
        return int(self._newest[count - 1]) if count else 0
