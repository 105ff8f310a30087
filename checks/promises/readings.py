"""Readings that come late, early, twice or revised, and what they must come to whatever their order.

Every reading is kept, and each value is worked out anew from those that stand, as docs/readings.md defines it."""

import math
import random
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .record import Dated, Json

PREFIX = "metered/"
RECENT_MS = 5000
QUARTER_MS = 900_000
HOUR_MS = 4 * QUARTER_MS
DAY_MS = 24 * HOUR_MS
FIRST_PRICE = 7
EVERYTHING = 100_000

SOURCES: list[Json] = [
    {"name": "metered/last", "remember": EVERYTHING},
    {"name": "metered/keyed", "merge": "sum_by_key", "remember": 8},
    {"name": "metered/kept", "merge": "sum_by_key", "remember": EVERYTHING},
    {"name": "metered/events", "merge": "sum", "remember": EVERYTHING},
    {"name": "metered/dial", "remember": EVERYTHING},
    {"name": "metered/price", "initial": FIRST_PRICE, "remember": EVERYTHING, "ahead_ms": 2 * DAY_MS},
]
_KEPT = ["metered/last", "metered/kept", "metered/events"]
"""A late price makes a bill unknown if its meters have forgotten that time."""
_METERS = [*_KEPT, "metered/keyed"]
_SPECS = {spec["name"]: spec for spec in SOURCES}
REACTORS: list[Json] = [
    {"name": "metered/total", "kind": "total", "inputs": _METERS},
    {"name": "metered/count", "kind": "count", "inputs": _METERS},
    {"name": "metered/window", "kind": "window", "inputs": _METERS, "params": {"ms": RECENT_MS}},
    {"name": "metered/peak", "kind": "peak", "inputs": _METERS, "params": {"ms": RECENT_MS}},
    {"name": "metered/bill", "kind": "bill", "inputs": ["metered/price", *_KEPT]},
    {"name": "metered/flat", "kind": "tariff", "inputs": [], "params": {"zone": "UTC", "price": FIRST_PRICE}},
    {"name": "metered/fee", "kind": "bill", "inputs": ["metered/flat", *_METERS]},
    {"name": "metered/used", "kind": "register", "inputs": ["metered/dial"]},
    {"name": "metered/gross", "kind": "linear", "inputs": ["metered/price"], "params": {"weights": [2], "offset": 1}},
    {"name": "metered/owed", "kind": "bill", "inputs": ["metered/gross", "metered/used"]},
    {"name": "metered/today", "kind": "so_far", "inputs": ["metered/bill"], "params": {"zone": "UTC", "period": "day"}},
]

Series = list[tuple[int, int]]
"""Times and values, oldest first."""
Rise = tuple[int, int, int]
"""An amount, after the start and the end of its span."""


def draw(rng: random.Random, now_ms: int, sent: list[Dated]) -> Dated:
    """None is dated near the limit of a minute ahead, which goes by clocks that the record does not have."""
    if sent and rng.random() < 0.4:
        earlier = rng.choice(rng.choice([sent, sent[-10:]]))
        if rng.random() < 0.5:
            return earlier
        source, key, _, at_ms, _ = earlier
    else:
        source, key = rng.choice(list(_SPECS)), rng.randrange(2)
        at_ms = (now_ms + rng.choice([0, -rng.randrange(8000), -rng.randrange(2 * DAY_MS), 2000, DAY_MS])) // 100 * 100
    value = rng.randint(1, 500) if source != "metered/dial" else 0 if rng.random() < 0.1 else at_ms // 1000
    sent.append(reading := (source, key, value, at_ms, rng.choice([0, 0, 1, 2])))
    return reading


def _rises(meter: Series) -> Iterator[Rise]:
    """The rule of `register`, for a meter that only rises but for zeros."""
    (high_ms, high), pace, shortest = meter[0], 0.0, math.inf
    doubted, doubted_ms = None, (0, 0)
    for at_ms, value in meter[1:]:
        if value == doubted:
            doubted_ms = doubted_ms[0], at_ms
            continue
        quarters = max((at_ms - high_ms) // QUARTER_MS, 1)
        first_reach = max(high // 2, 10_000 * max(quarters // 96, 1))
        if not 0 <= value - high <= (pace * max(100 * shortest, 10 * quarters) if pace else first_reach):
            if doubted is None or not high < doubted < value <= doubted + 100 * (doubted - high):
                doubted, doubted_ms = value, (at_ms, at_ms)
                continue
            yield high_ms, doubted_ms[0], doubted - high
            high_ms, high = doubted_ms[1], doubted
            quarters = max((at_ms - high_ms) // QUARTER_MS, 1)
        yield high_ms, at_ms, value - high
        pace, shortest = max(pace, (value - high) / quarters), min(shortest, quarters)
        high_ms, high, doubted = at_ms, value, None


def _cut(rise: Rise, times: list[int]) -> Series:
    """Its parts between these times, each with its start."""
    start, end, amount = rise
    edges = [start, *times[bisect_right(times, start) : bisect_left(times, end)], end]
    return [
        (a, amount * (b - start) // (end - start) - amount * (a - start) // (end - start)) for a, b in pairwise(edges)
    ]


class Metering:
    def __init__(self) -> None:
        self.set_aside = Counter[str]()
        self._readings: defaultdict[tuple[str, int], dict[int, tuple[int, int]]] = defaultdict(dict)
        """By source and key, the revision and the value of each time."""
        self._forgotten_ms = Counter[tuple[str, int]]()
        self._written: set[tuple[str, int]] = set()
        self._events: Series = []
        self._timeless: dict[str, int] = {}
        self._amounts: Series = []
        self._by_day = Counter[int]()

    def take(self, reading: Dated, time_ms: int) -> None:
        source, key, value, at_ms, revision = reading
        spec, known = _SPECS[source], self._readings[source, key]
        if at_ms > time_ms + HOUR_MS:
            # No run lasts until one that is held comes due.
            self.set_aside.update([] if "ahead_ms" in spec else [source])
        elif spec.get("merge") == "sum":
            self._events.append((at_ms, value))
        elif at_ms <= self._forgotten_ms[source, key]:
            self.set_aside[source] += 1
        elif revision >= known.get(at_ms, (0, 0))[0]:
            known[at_ms] = (revision, value)
            self._written.add((source, key))
        self._timeless = {}

    def expire(self) -> None:
        """Comes at the end of each wave."""
        while self._written:
            meter = self._written.pop()
            self._forgotten_ms[meter] = max(sorted(self._readings[meter])[: -_SPECS[meter[0]]["remember"]], default=0)

    def values(self, time_ms: int) -> dict[str, int]:
        self._timeless = self._timeless or self._evaluate()
        first = bisect_right(self._amounts, time_ms - RECENT_MS, key=lambda amount: amount[0])
        recent = [value for _, value in self._amounts[first:]]
        today = self._by_day[time_ms // DAY_MS]
        values = self._timeless | {"window": sum(recent), "peak": max(recent, default=0), "today": today}
        return {PREFIX + name: value for name, value in values.items()}

    def _meters(self, name: str) -> list[Series]:
        keys = (known for (source, _), known in sorted(self._readings.items()) if source == PREFIX + name and known)
        return [sorted((at_ms, value) for at_ms, (_, value) in known.items()) for known in keys]

    def _joined(self, name: str) -> Series:
        """The higher key wins a tie."""
        return sorted((reading for meter in self._meters(name) for reading in meter), key=lambda reading: reading[0])

    def _evaluate(self) -> dict[str, int]:
        prices = [(0, FIRST_PRICE), *self._joined("price")]
        times = [at_ms for at_ms, _ in prices]

        def price(at_ms: int) -> int:
            return prices[bisect_right(times, at_ms) - 1][1]

        kept = self._joined("last") + self._joined("kept") + self._events
        self._amounts = sorted(kept + self._joined("keyed"))
        total = sum(value for _, value in self._amounts)
        self._by_day = Counter()
        for at_ms, value in kept:
            self._by_day[at_ms // DAY_MS] += value * price(at_ms)
        used = [part for meter in self._meters("dial") for rise in _rises(meter) for part in _cut(rise, times)]
        return {
            **{name: [(0, 0), *self._joined(name)][-1][1] for name in ("last", "dial")},
            **{name: sum(meter[-1][1] for meter in self._meters(name)) for name in ("keyed", "kept")},
            "events": sum(value for _, value in self._events),
            "price": prices[-1][1],
            "gross": 2 * prices[-1][1] + 1,
            "total": total,
            "flat": FIRST_PRICE,
            "fee": FIRST_PRICE * total,
            "count": len(self._amounts),
            "bill": self._by_day.total(),
            "used": sum(value for _, value in used),
            "owed": sum(value * (2 * price(at_ms) + 1) for at_ms, value in used),
        }
