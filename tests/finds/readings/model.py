"""The standard kinds as docs/graphs.md and docs/readings.md give them. Each wave's values are worked out afresh from
all readings that stand, so the order of arrival cannot matter. Floats are Fractions, rounded where the manual says."""

import bisect
import calendar
import functools
import itertools
import math
import operator
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import date, datetime, timedelta
from fractions import Fraction
from zoneinfo import ZoneInfo

ERROR = "error"
QUARTER = 900_000
DAYS = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"]
SHORT = {"quarter_hour": 15, "half_hour": 30, "hour": 60}
INCREMENTS = {"register", "energy"}
STATELESS = {"sum", "min", "max", "linear", "sum_known", "count_known", "tariff"}

Number = int | Fraction
Span = tuple[int, int, Number]
"""An amount after its start and its end."""


def local(zone, at):
    return datetime.fromtimestamp(at // 1000, ZoneInfo(zone))


def period(params, at):
    zone, kind = params["zone"], params["period"]
    now = local(zone, at)
    if isinstance(kind, str) and kind in SHORT:
        quarters = range(at - at % QUARTER - 4 * QUARTER, at + 5 * QUARTER, QUARTER)
        is_shifted = lambda ms: local(zone, ms).minute != (local(zone, ms - QUARTER).minute + 15) % 60
        bounds = [ms for ms in quarters if local(zone, ms).minute % SHORT[kind] == 0 or is_shifted(ms)]
        return max(ms for ms in bounds if ms <= at), min(ms for ms in bounds if ms > at)
    today = now.date()
    if kind == "day":
        days = today, today + timedelta(1)
    elif kind == "week":
        days = today - timedelta(today.weekday()), today + timedelta(7 - today.weekday())
    elif kind == "year":
        days = date(today.year, 1, 1), date(today.year + 1, 1, 1)
    else:
        first = 1 if kind == "month" else kind["month_from"]
        months = [divmod(today.year * 12 + today.month - 1 + n, 12) for n in (-1, 0, 1)]
        starts = [date(y, m + 1, min(first, calendar.monthrange(y, m + 1)[1])) for y, m in months]
        days = starts[1:] if today >= starts[1] else starts[:2]
    return tuple(int(datetime(d.year, d.month, d.day, tzinfo=ZoneInfo(zone)).timestamp()) * 1000 for d in days)


def tariff(params, at):
    now = local(params["zone"], at)
    clock = now.strftime("%H:%M")
    for rate in params.get("rates", []):
        start, end = rate.get("from", "00:00"), rate.get("to", "00:00")
        holds = start <= clock < end if start < end else clock >= start or clock < end
        if holds and DAYS[now.weekday()] in rate.get("days", DAYS) and now.month in rate.get("months", range(13)):
            return Fraction(rate["price"])
    return Fraction(params["price"])


def register(samples: list[tuple[int, Number]], rollover: int | None) -> Iterator[Span]:
    """Rises, dips, repeats and jumps. It knows no change of meter and no turn through 0, which the generators never make."""
    high, doubted, pace, interval = None, [], 0.0, math.inf
    for at, value in samples:
        if rollover and not 0 <= value < rollover:
            continue
        if doubted and doubted[0][1] == value:
            doubted.append((at, value))
            continue
        doubt, doubted = doubted, []
        if high is None or value < high[1]:
            high = high or (at, value)
            continue
        quarters = max(1, (at - high[0]) // QUARTER)
        reach = (
            pace * max(100 * interval, 10 * quarters) if pace else max(10_000 * max(1, quarters // 96), high[1] // 2)
        )
        if value - high[1] > reach:
            if not (doubt and 0 < value - doubt[0][1] <= 100 * (doubt[0][1] - high[1])):
                doubted = [(at, value)]
                continue
            yield high[0], doubt[0][0], doubt[0][1] - high[1]
            high = doubt[-1]
            quarters = max(1, (at - high[0]) // QUARTER)
        yield high[0], at, value - high[1]
        high, pace, interval = (at, value), max(pace, float(value - high[1]) / quarters), min(interval, quarters)


def cut(span: Span, cuts: list[int], is_float: bool) -> Iterator[tuple[int, Number, Number]]:
    """Each part between quarter hours and these times: its start, and how much lies before its start and its end."""
    start, end, amount = span
    if end == start:
        yield start, 0, amount
        return
    within = cuts[bisect.bisect_right(cuts, start) : bisect.bisect_left(cuts, end)]
    times = sorted({start, end, *within, *range(start - start % QUARTER + QUARTER, end, QUARTER)})
    parts = [float(amount) * (at - start) / (end - start) for at in times]
    exact = [int(Fraction(amount * (at - start), end - start)) for at in times]
    yield from zip(times, *zip(*itertools.pairwise(map(Fraction, parts) if is_float else exact)))


class Model:
    def __init__(self, graph):
        self.sources = {it["name"]: it for it in graph["sources"]}
        self.reactors = {it["name"]: it for it in graph["reactors"]}
        self.remember = 40_000 if len(self.sources) <= 32 else 4000
        self.readings = {name: defaultdict(dict) for name in self.sources}  # key -> at -> (value, revision)
        self.events = defaultdict(list)  # without identity: (order, key, at, value)
        self.held, self.kept, self.floor, self.aside = (
            defaultdict(list),
            defaultdict(list),
            defaultdict(int),
            defaultdict(int),
        )
        self.tape, self.state, self.value, self.now, self.serial = defaultdict(list), defaultdict(dict), {}, 0, 0
        self.moved: set[str] = set()  # by a dated reading, in this wave
        self.spoiled: set[str] = set()  # for good, since their wiring has no right value
        self.outages: list[tuple[int, int]] = []
        self.is_float = {name: it.get("type") == "float" for name, it in self.sources.items()}
        for name, it in self.reactors.items():
            params = repr([v for k, v in it.get("params", {}).items() if k != "zone"])
            self.is_float[name] = it["kind"] not in ("count", "count_known", "threshold", "fresh", "fresh_keys") and (
                it["kind"] == "energy" or "." in params or any(self.is_float[i] for i in it["inputs"])
            )
        prices = [it["inputs"][0] for it in self.reactors.values() if it["kind"] == "bill"]
        self.price_sources = {name for price in prices for name in self.leaves(price) or []}
        self.grown: set[tuple[str, int]] = set()
        self.step(0, [])

    def take(self, u, is_release=False):
        name, key, at, value = u["source"], u.get("key", 0), u.get("at_ms"), u["value"]
        value = int(value) if value == int(value) else Fraction(value)
        source, revision = self.sources[name], u.get("revision", 0)
        self.serial += 1
        if at is None:
            return self.events[name].append(((self.now, 1, self.serial), key, self.now, value))
        if at > self.now + max(60_000, source.get("ahead_ms", 0)):
            self.aside[name] += 1
        elif at > self.now + 60_000:
            self.held[name].append(u)
        elif source.get("merge") == "sum":
            self.moved.add(name)
            self.events[name].append(((at, 0, self.serial), key, at, value))
        else:
            waiting = [it for it in self.held[name] if (it.get("key", 0), it["at_ms"]) == (key, at)]
            self.held[name] = [it for it in self.held[name] if it not in waiting]
            for it in waiting:
                self.take(it)
            own = self.readings[name][key]
            if at < self.floor[name, key]:
                self.aside[name] += 1
            elif at not in own or own[at][1] <= revision:
                if at not in own:
                    bisect.insort(self.kept[name, key], at)
                    self.grown.add((name, key))
                if at not in own or own[at][0] != value:
                    self.moved.add(name)
                own[at] = value, revision

    def expire(self) -> None:
        """Ends a wave."""
        for name, key in self.grown:
            kept, room = self.kept[name, key], self.sources[name].get("remember", self.remember)
            while name not in self.price_sources and len(kept) > room and kept[0] < self.now:
                self.floor[name, key] = kept.pop(0) + 1
        self.moved, self.grown = set(), set()

    def upstream(self, names: list[str]) -> set[str]:
        """With these themselves."""
        return {*names}.union(*(self.upstream(self.reactors[it]["inputs"]) for it in names if it in self.reactors))

    def may_be_unknown(self, name: str) -> bool:
        """Whether a source behind it has had more than it keeps."""
        return any(
            count > self.sources[it].get("remember", self.remember)
            for it in self.upstream([name]) & self.sources.keys()
            for count in Counter(row[1] for row in self.updates(it)).values()
        )

    def is_spoiled_by_this_wave(self, it: dict) -> bool:
        """Whether a dated reading moves a level that it adds up, or meters by whose running total it is priced."""
        price, meters = it["inputs"][: it["kind"] == "bill"], it["inputs"][it["kind"] == "bill" :]
        moved = [name for name in meters if name in self.moved]
        if any(name in self.reactors and self.reactors[name]["kind"] not in INCREMENTS for name in moved):
            return True
        return bool(moved and self.totals_read(price) & self.upstream(meters))

    def totals_read(self, names: list[str]) -> set[str]:
        """The `sum` sources whose values these read."""
        own = {it for it in names if self.sources.get(it, {}).get("merge") == "sum"}
        readers = [self.reactors[it] for it in names if self.reactors.get(it, {}).get("kind") in STATELESS]
        return own.union(*(self.totals_read(it["inputs"]) for it in readers))

    def updates(self, name):
        """All that stand, oldest first, each as (order, meter, at, value)."""
        if name not in self.cache:
            if name in self.sources:
                rows = [
                    ((at, 0, key), key, at, v) for key, own in self.readings[name].items() for at, (v, _) in own.items()
                ]
                rows = sorted(rows + self.events[name])
            elif (kind := self.reactors[name]["kind"]) in INCREMENTS:
                dated = ((key, span[kind == "register"], span[2]) for key, span in self.increments(self.reactors[name]))
                rows = sorted(((at, 0, 0), key, at, v) for key, at, v in dated if v)
            else:
                rows = [((at, 1, n), 0, at, v) for n, (at, v) in enumerate(self.tape[name]) if n and v != ERROR]
            self.cache[name] = rows
        return self.cache[name]

    def increments(self, it):
        params = it.get("params", {})
        for name in it["inputs"]:
            meters = defaultdict(list)
            for _, key, at, value in self.updates(name):
                meters[key].append((at, value))
            for key, samples in meters.items():
                if it["kind"] == "register":
                    yield from ((key, span) for span in register(samples, params.get("rollover")))
                elif "interval_ms" in params:
                    yield from ((key, (at, at, v * Fraction(params["interval_ms"], 3_600_000))) for at, v in samples)
                else:
                    for (at, v), (then, _) in itertools.pairwise(samples):
                        held_ms = min(then - at, params.get("gap_ms", 3_600_000))
                        yield key, (at, at + held_ms, v * Fraction(held_ms, 3_600_000))

    def parts(self, name: str, cuts: list[int]) -> list[tuple[int, Number, Number]]:
        """Of its updates, as `cut` gives them."""
        if self.reactors.get(name, {}).get("kind") not in INCREMENTS:
            return [(at, 0, v) for _, _, at, v in self.updates(name)]
        spans = (span for _, span in self.increments(self.reactors[name]))
        return [part for span in spans for part in cut(span, cuts, self.is_float[name])]

    def source_value(self, name, at=None):
        source = self.sources[name]
        rows = self.updates(name)
        rows = rows if at is None else rows[: bisect.bisect_left(rows, ((at + 1,),))]
        initial, merge = Fraction(source.get("initial", 0)), source.get("merge", "last")
        if not rows:
            return ERROR if source.get("starts_empty") else initial
        if merge == "last":
            return rows[-1][3]
        return initial + sum([row[3] for row in rows] if merge == "sum" else {row[1]: row[3] for row in rows}.values())

    def stateless(self, it, values, at):
        kind, params = it["kind"], it.get("params", {})
        known = [v for v in values if v != ERROR]
        if kind == "tariff":
            return tariff(params, at) if at else Fraction(params["price"])
        if kind in ("sum_known", "count_known"):
            return sum(known) if kind == "sum_known" else len(known)
        if len(known) < len(values):
            return ERROR
        if kind != "linear":
            return {"sum": sum, "min": min, "max": max}[kind](values)
        exact = Fraction(params.get("offset", 0)) + sum(Fraction(w) * v for w, v in zip(params["weights"], values))
        exact /= Fraction(params.get("divisor", 1))
        return exact if self.is_float[it["name"]] else int(exact)

    def leaves(self, name):
        """The sources of a price that is worked out as of a time, or None."""
        if name in self.sources:
            return None if self.sources[name].get("merge") == "sum" else [name]
        parts = [self.leaves(it) for it in self.reactors[name]["inputs"]]
        return (
            functools.reduce(operator.iadd, parts, [])
            if self.reactors[name]["kind"] in STATELESS and None not in parts
            else None
        )

    def as_of(self, name, at):
        if (name, at) not in self.cache:
            if self.leaves(name) is None:
                value = [v for then, v in self.tape[name] if then <= at][-1]
            elif name in self.sources:
                value = self.source_value(name, at)
            else:
                value = self.stateless(
                    self.reactors[name], [self.as_of(it, at) for it in self.reactors[name]["inputs"]], at
                )
            self.cache[name, at] = value
        return self.cache[name, at]

    def price(self, name, at):
        if self.as_of(name, at) != ERROR:
            return self.as_of(name, at)
        later = (self.as_of(name, t) for t in self.changes(name) if t > at)
        return next((it for it in later if it != ERROR), ERROR)

    def changes(self, name: str) -> list[int]:
        """When a price may have changed, other than by a calendar."""
        if ("changes", name) not in self.cache:
            leaves = self.leaves(name)
            rows = (row[2] for it in leaves or [] for row in self.updates(it))
            self.cache["changes", name] = sorted((t for t, _ in self.tape[name]) if leaves is None else rows)
        return self.cache["changes", name]

    def growth(self, name):
        """A running total's terms, each as (at, amount). None crosses a quarter hour."""
        if ("growth", name) not in self.cache:
            it = self.reactors.get(name, {"kind": "source"})
            if it["kind"] == "sum":
                terms = [term for i in it["inputs"] for term in self.growth(i)]
            elif it["kind"] == "bill":
                price, *meters = it["inputs"]
                parts = (part for i in meters for part in self.parts(i, self.changes(price)))
                priced = ((*part, self.price(price, part[0])) for part in parts)
                rounded = (lambda product: Fraction(float(product))) if self.is_float[name] else int
                terms = [(at, rounded(high * by) - rounded(low * by)) for at, low, high, by in priced if by != ERROR]
            else:
                meters = it["inputs"] if it["kind"] == "total" else [name]
                terms = [(at, high - low) for i in meters for at, low, high in self.parts(i, [])]
            self.cache["growth", name] = terms
        return self.cache["growth", name]

    def periods(self, name):
        it, amounts, by_time = self.reactors[name], defaultdict(int), defaultdict(int)
        for at, amount in self.growth(it["inputs"][0]):
            by_time[at] += amount
        for at, amount in by_time.items():
            amounts[period(it["params"], at)[1]] += amount
        return defaultdict(int, {end: float(it) if self.is_float[name] else it for end, it in amounts.items()})

    def age(self, at: int) -> int:
        return self.now - at - sum(max(0, end - max(start, at)) for start, end in self.outages)

    def stands_alone(self, name: str) -> bool:
        readers = {reader: it for reader, it in self.reactors.items() if name in it["inputs"]}
        return all(
            len(it["inputs"]) == 1
            and not any(it.get("params", {}).get(delay) for delay in ("on_delay_ms", "off_delay_ms"))
            and (it["kind"] == "threshold" or self.stands_alone(reader))
            for reader, it in readers.items()
        )

    def react(self, name, it):
        kind, params, inputs, now = it["kind"], it.get("params", {}), it["inputs"], self.now
        values = [self.value[i] for i in inputs]
        if self.moved.intersection(inputs):
            self.moved.add(name)
        if kind in ("bill", "total") and self.is_spoiled_by_this_wave(it):
            self.spoiled.add(name)
        if name in self.spoiled:
            return ERROR
        if kind in STATELESS:
            return self.stateless(it, values, now)
        if kind == "close":
            return None
        if kind == "threshold":
            state, v = self.state[name], values[0]
            is_on, since = state.get("on", False), state.pop("since", now)
            if v == ERROR:
                return ERROR
            on = v > params.get("on_above", 1e99) or v < params.get("on_below", -1e99)
            off = v < params.get("off_below", 1e99) and v > params.get("off_above", -1e99)
            if off if is_on else on:
                if now - since >= params.get("off_delay_ms" if is_on else "on_delay_ms", 0):
                    state["on"] = not is_on
                elif now:
                    state["since"] = since
            return state.get("on", False)
        rows = [(n, *row) for n, i in enumerate(inputs) for row in self.updates(i)] if kind != "so_far" else []
        if kind == "count":
            return len(rows)
        if kind in ("fresh", "fresh_sum", "fresh_keys", "stale_keys"):
            newest = {(i, key): (at, v) for i, _, key, at, v in rows}
            fresh = {meter: v for meter, (at, v) in newest.items() if self.age(at) < params["ms"]}
            if kind == "fresh_sum" and any(now - newest[meter][0] >= params["ms"] for meter in fresh):
                is_kept = self.stands_alone(name) and self.value.get(name) == sum(fresh.values())
                return self.value[name] if is_kept else ERROR
            return {
                "fresh": len({i for i, _ in fresh}),
                "fresh_keys": len(fresh),
                "fresh_sum": sum(fresh.values()) if fresh else ERROR,
                "stale_keys": len(newest) - len(fresh),
            }[kind]
        shown = [
            v
            for n, (i, v) in enumerate(zip(inputs, values))
            if i in self.reactors or kind == "so_far" or (kind, n) == ("bill", 0)
        ]
        if ERROR in shown:
            return ERROR
        if kind in ("total", "bill", "register", "energy"):
            return sum(amount for _, amount in self.growth(name))
        if kind == "total_by_key":
            totals = defaultdict(int)
            for _, _, key, _, v in rows:
                totals[key] += v
            return totals
        if kind == "window":
            step = params.get("step_ms", 1)
            return sum(v for *_, at, v in rows if at - at % step + step - 1 > now - params["ms"])
        if kind == "peak":
            return max(
                (v for *_, at, v in rows if at > now - params.get("ms", now + 1)), default=params.get("empty", 0)
            )
        start, end = period(it["params"], now)
        return sum(amount for at, amount in self.growth(inputs[0]) if start <= at < end)

    def step(self, now, updates):
        if self.now and now - self.now > 1000:
            self.outages.append((self.now, now))
        self.now, self.cache = now, {}
        for name in list(self.held):
            for u in sorted(
                (it for it in self.held[name] if it["at_ms"] <= now), key=lambda it: (it["at_ms"], it.get("key", 0))
            ):
                if u in self.held[name]:
                    if self.sources[name].get("merge") == "sum":
                        self.held[name].remove(u)
                        self.take(u)
                    else:
                        same = [
                            it
                            for it in self.held[name]
                            if (it.get("key", 0), it["at_ms"]) == (u.get("key", 0), u["at_ms"])
                        ]
                        self.held[name] = [it for it in self.held[name] if it not in same]
                        self.take(max(reversed(same), key=lambda it: it.get("revision", 0)))
        for u in updates:
            self.take(u)
        for name in [*self.sources, *self.reactors]:
            value = self.source_value(name) if name in self.sources else self.react(name, self.reactors[name])
            if isinstance(value, Fraction):
                value = Fraction(float(value))
            if not self.tape[name] or self.tape[name][-1][1] != value:
                self.tape[name].append((now, value))
            self.value[name] = value
        self.expire()
        return self.value
