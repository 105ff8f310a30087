"""A sequential evaluator, written from docs/graphs.md, docs/reactors.md and docs/changes.md."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from .readings import PREFIX, Metering
from .record import Dated, Json, Late, Update


@dataclass(frozen=True)
class Failed:
    """An error, known by the signal in which it began."""

    origin: str


Value = int | Failed
Readings = list[tuple[int, int]]
"""An input's keys and values in one wave."""
_WORD = 2**64


class Source:
    def __init__(self, spec: Json) -> None:
        self.merge = spec.get("merge", "last")
        self.initial: int = spec.get("initial", 0)
        self.parts: dict[int, int] = {}

    def write(self, readings: Readings) -> int:
        if self.merge == "last":
            return readings[-1][1]
        for key, value in readings:
            self.parts[key] = value + (self.parts.get(key, 0) if self.merge == "sum" else 0)
        return self.initial + sum(self.parts.values())


class Reactor:
    """The state of any kind. It stays when `spec` changes."""

    def __init__(self, spec: Json) -> None:
        self.spec = spec
        self.state = 0
        self.held = 0
        self.recent: list[tuple[int, int]] = []
        self.deadline_ms: int | None = None

    def run(self, values: list[Value], news: list[Readings], time_ms: int) -> Value:
        result = self._run(values, [reading for readings in news for reading in readings], news, time_ms)
        return result if isinstance(result, Failed) or -(2**63) <= result < 2**63 else Failed(self.spec["name"])

    def _run(self, values: list[Value], readings: Readings, news: list[Readings], time_ms: int) -> Value:
        kind, params = self.spec["kind"], self.spec.get("params", {})
        added = sum(value for _, value in readings)
        if kind == "bill":
            self.held += added - sum(value for _, value in news[0])
        numbers = [value for value in values if isinstance(value, int)]
        if len(numbers) < len(values):
            return next(value for value in values if isinstance(value, Failed))
        match kind:
            case "sum":
                return sum(numbers)
            case "min":
                return min(numbers)
            case "max":
                return max(numbers)
            case "linear":
                exact: int = params.get("offset", 0) + sum(
                    w * n for w, n in zip(params["weights"], numbers, strict=True)
                )
                divisor: int = params.get("divisor", 1)
                return abs(exact) // divisor * (1 if exact >= 0 else -1)
            case "threshold":
                self.state = bool(numbers[0] > params["on_above"] or (self.state and numbers[0] >= params["off_below"]))
            case "total" | "slow":
                self.state += added
            case "count":
                self.state += len(readings)
            case "window":
                self.recent = [
                    (at, part) for at, part in [*self.recent, (time_ms, added)] if at > time_ms - params["ms"]
                ]
                return sum(part for _, part in self.recent)
            case "bill":
                self.state, self.held = self.state + self.held * numbers[0], 0
            case "digest":
                if readings:
                    for number in numbers:
                        self.state = (self.state ^ number % _WORD) * 0x9E3779B97F4A7C15 % _WORD
                    self.state = ((self.state ^ self.state >> 29) * 0xBF58476D1CE4E5B9 + 1) % _WORD
                return self.state >> 33
            case "chain" | "chain_v2":
                for key, value in readings:
                    self.state = (self.state * (31 if kind == "chain" else 37) + value + key + time_ms) % 1_000_000_007
            case "fragile":
                self.state += 1
                return Failed(self.spec["name"]) if numbers[0] % 5 == 3 else self.state
            case "silent":
                if readings:
                    self.deadline_ms = time_ms + 300
                return self.deadline_ms is not None and self.deadline_ms <= time_ms
            case "stuck" | "fickle":
                return Failed(self.spec["name"]) if numbers[0] else 0
            case _:
                raise ValueError(f"the evaluator has no kind {kind}")
        return self.state


class Model:
    """Evaluates graphs that list each reactor after its inputs."""

    def __init__(self) -> None:
        self.values: dict[str, Value] = {}
        self.sources: dict[str, Source] = {}
        self.reactors: dict[str, Reactor] = {}
        self.metering = Metering()

    def wave(self, time_ms: int, updates: Sequence[Update | Dated], graph: Json | None) -> dict[str, Value | None]:
        """What a frame of all signals holds, with None for those that were removed."""
        before = dict(self.values)
        altered = self._change_to(graph) if graph else set()
        news: defaultdict[str, Readings] = defaultdict(list)
        newest: defaultdict[str, Readings] = defaultdict(list)
        for update in updates:
            if len(update) == 5:
                self.metering.take(update, time_ms)
            else:
                news[update[0]].append(update[1:])
                if not isinstance(update, Late):
                    newest[update[0]].append(update[1:])
        self.metering.expire()
        self.values |= self.metering.values(time_ms)
        for name, readings in newest.items():
            self.values[name] = self.sources[name].write(readings)
        for name, reactor in self.reactors.items():
            inputs = reactor.spec["inputs"]
            if name in altered or reactor.spec["kind"] in ("window", "silent") or not news.keys().isdisjoint(inputs):
                result = reactor.run([self.values[i] for i in inputs], [news.get(i, []) for i in inputs], time_ms)
                if result != self.values[name]:
                    self.values[name] = result
                    news[name] = [] if isinstance(result, Failed) else [(0, result)]
        changes: dict[str, Value | None] = {n: value for n, value in self.values.items() if before.get(n) != value}
        return changes | dict.fromkeys(before.keys() - self.values.keys())

    def _change_to(self, graph: Json) -> set[str]:
        """Returns the reactors that were rewired, retuned or migrated, and those that read a migrated one."""
        graph = {part: [spec for spec in specs if not spec["name"].startswith(PREFIX)] for part, specs in graph.items()}
        self.sources = {spec["name"]: self.sources.get(spec["name"]) or Source(spec) for spec in graph["sources"]}
        self.reactors = {spec["name"]: self.reactors.get(spec["name"]) or Reactor(spec) for spec in graph["reactors"]}
        values = {name: self.values.get(name, source.initial) for name, source in self.sources.items()}
        altered, migrated = set(), set()
        for spec in graph["reactors"]:
            name, reactor = spec["name"], self.reactors[spec["name"]]
            if reactor.spec["kind"] != spec["kind"]:
                migrated.add(name)
            if reactor.spec != spec or migrated.intersection(spec["inputs"]):
                reactor.spec = spec
                altered.add(name)
            if name in self.values:
                values[name] = self.values[name]
            else:
                values[name] = reactor.run([values[i] for i in spec["inputs"]], [[] for _ in spec["inputs"]], 0)
        self.values = values
        return altered
