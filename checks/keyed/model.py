"""What every signal must be. Whenever a fact of a meter changes, all its results are worked out from scratch."""

import heapq
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from promises.record import Json

from . import graph
from .graph import DAY_MS, FEEDERS, QUARTER_MS, Meters

Ints = NDArray[np.int64]
GROUPS = [*range(FEEDERS), graph.NO_GROUP]
_WITHDRAWN = -(2**62)


class Readings:
    """Of one source and key, as last revised."""

    def __init__(self) -> None:
        self._rows = np.empty((0, 3), np.int64)
        self._news: list[tuple[int, int, int]] = []

    def take(self, update: Json) -> None:
        at_ms, revision = update["at_ms"], update.get("revision", 0)
        if "values" in update:
            steps = enumerate(update["values"])
            self._news += [(at_ms + n * update["step_ms"], revision, it) for n, it in steps if it is not None]
        else:
            self._news.append((at_ms, revision, _WITHDRAWN if update["value"] is None else update["value"]))

    def standing(self) -> tuple[Ints, Ints]:
        if self._news:
            rows = np.concatenate([self._rows, np.array(self._news, np.int64)])
            rows = rows[np.lexsort((rows[:, 1], rows[:, 0]))]
            self._rows, self._news = rows[np.append(rows[1:, 0] != rows[:-1, 0], True)], []
        stands = self._rows[:, 2] != _WITHDRAWN
        return self._rows[:, 0][stands], self._rows[:, 2][stands]

    def held_at(self, times: Ints, before: int) -> Ints:
        own_times, values = self.standing()
        return np.append(before, values)[np.searchsorted(own_times, times, "right")]


def _sums(places: Ints, amounts: Ints, size: int) -> Ints:
    """Exact, since one meter's sums are far below 2^53."""
    return np.bincount(places, amounts, size).astype(np.int64)


class Calendar:
    def __init__(self, meters: Meters) -> None:
        self.quarters = np.arange(meters.start_ms, meters.end_ms + 1, QUARTER_MS)
        wider = range(meters.start_ms - 32 * DAY_MS, meters.end_ms + 32 * DAY_MS, QUARTER_MS)
        local = {at: datetime.fromtimestamp(at // 1000, ZoneInfo(graph.ZONE)) for at in wider}
        self.days = [at for at, it in local.items() if (it.hour, it.minute) == (0, 0)]
        self.months = [at for at in self.days if local[at].day == 1]
        self.is_daytime = np.array([local[at].hour in graph.DAY_HOURS for at in self.quarters.tolist()])
        self.day = np.searchsorted(self.days, self.quarters, "right") - 1
        self.month = np.searchsorted(self.months, self.quarters, "right") - 1


@dataclass
class Parts:
    """A meter's amounts, cut at every quarter hour and wherever a price or a mapping changes."""

    starts: Ints
    quarter: Ints
    group: Ints
    used: Ints
    bill: Ints


class Model:
    def __init__(self, meters: Meters) -> None:
        self.calendar = Calendar(meters)
        self.readings: defaultdict[tuple[str, int], Readings] = defaultdict(Readings)
        self.values: defaultdict[str, dict[int | None, object]] = defaultdict(dict)
        """By signal and key. A plain signal has the key None, and what is 0, false or empty is left out."""
        self.daily = np.zeros((len(GROUPS), len(self.calendar.days)), np.int64)
        self._before: dict[tuple[str, int | None], object] = {}
        self._nights = [(0, graph.NIGHT_PRICE)]
        self._used_by_group = np.zeros(len(GROUPS), np.int64)
        self._shares: dict[int, tuple[Ints, Ints]] = {}
        self._stale: set[int] = set()
        self._lines: dict[int, dict[int, Json]] = {}

    def _get(self, signal: str, key: int | None = None) -> int:
        value = self.values[signal].get(key, 0)
        assert isinstance(value, int)
        return value

    def _set(self, signal: str, key: int | None, value: object) -> None:
        self._before.setdefault((signal, key), self.values[signal].pop(key, 0))
        if value:
            self.values[signal][key] = value

    def _mix(self, signal: str, key: int | None, more: int) -> int:
        """Returns how much the hash of a `chain` has grown."""
        before = self._get(signal, key)
        self._set(signal, key, (before * 31 + more) % 1_000_000_007)
        return self._get(signal, key) - before

    def take(self, update: Json, time_ms: int, counts_as: int) -> None:
        source, key = update["source"], update.get("key", 0)
        if source == "in/tx/0":
            value = update["value"]
            self._set("grid/count", None, self._get("grid/count") + counts_as)
            self._set("grid/total", None, self._get("grid/total") + value)
            self._set(source, None, value)
            self._mix("own/chain", None, value + time_ms)
        elif source == "pulse":
            signed_key = (key + 2**63) % 2**64 - 2**63
            growth = self._mix("chain", key, update["value"] + signed_key + time_ms)
            self._set("own/sum", None, self._get("own/sum") + growth)
        elif source == "signed":
            self._set("odd", key, update["value"])
        else:
            self.readings[source, key].take(update)
            self._stale |= self._shares.keys() if source == "spot" else {key}

    def edit(self, edition: int, from_ms: int, night_price: int) -> None:
        self._nights = [*(it for it in self._nights if it[0] < from_ms), (from_ms, night_price)]
        self._set("edition", None, edition)
        self._stale |= self._shares.keys()

    def parts(self, key: int) -> Parts:
        plan, feeder, spot = self.readings["plan_of", key], self.readings["feeder_of", key], self.readings["spot", 0]
        quarters, (night_times, night_prices) = self.calendar.quarters, np.array(self._nights).T
        changes = np.concatenate([night_times, *(it.standing()[0] for it in (plan, feeder, spot))])
        cuts = np.sort(np.append(quarters, changes[changes % QUARTER_MS != 0]), kind="stable")
        starts, (times, dials) = cuts[:-1], self.readings["dial", key].standing()
        used = np.zeros(len(starts), np.int64)
        if len(times) > 1:
            within = np.clip(cuts, times[0], times[-1])
            low = np.minimum(np.searchsorted(times, within, "right") - 1, len(times) - 2)
            used = np.diff(dials[low] + np.diff(dials)[low] * (within - times[low]) // np.diff(times)[low])
        quarter = (starts - quarters[0]) // QUARTER_MS
        night = night_prices[np.searchsorted(night_times, starts, "right") - 1]
        tariff = np.where(self.calendar.is_daytime[quarter], graph.DAY_PRICE, night)
        price = np.where(plan.held_at(starts, 0) == 0, tariff, 2 * spot.held_at(starts, graph.FIRST_SPOT) + 3)
        return Parts(starts, quarter, feeder.held_at(starts, -1) % len(GROUPS), used, used * price)

    def lines(self, key: int, month: int) -> Json:
        known = self._lines.setdefault(key, {})
        if not known:
            parts = self.parts(key)
            for number in range(len(self.calendar.months)):
                inside = self.calendar.month[parts.quarter] == number
                used, quarter = parts.used[inside], parts.quarter[inside]
                peaks = np.partition(_sums(quarter, used, graph.PEAKS), -graph.PEAKS)[-graph.PEAKS :]
                energy, day = int(parts.bill[inside].sum()), int(used[self.calendar.is_daytime[quarter]].sum())
                tier, demand = max(0, int(used.sum()) - graph.TIER), int(peaks.sum()) // graph.PEAKS
                known[number] = {
                    "energy": {"quantity": energy, "amount": energy},
                    "day": {"quantity": day, "amount": day * 7 // 10},
                    "tier": {"quantity": tier, "amount": tier * 2},
                    "demand": {"quantity": demand, "amount": demand * 20},
                }
        return known[month]

    def _work_out(self, key: int) -> None:
        parts, days = self.parts(key), len(self.calendar.days)
        used = _sums(parts.group, parts.used, len(GROUPS))
        daily = _sums(parts.group * days + self.calendar.day[parts.quarter], parts.bill, self.daily.size)
        former_used, former_daily = self._shares.get(key, (0 * used, 0 * daily))
        self._used_by_group += used - former_used
        self.daily += (daily - former_daily).reshape(self.daily.shape)
        self._shares[key] = used, daily
        self._lines.pop(key, None)
        self._set("used", key, int(used.sum()))
        self._set("bill", key, int(daily.sum()))
        self._set("high", key, max(self._get("high", key), self._get("bill", key)))

    def end_wave(self) -> set[tuple[str, int | None]]:
        """Returns what has changed in it."""
        level = self._get("in/tx/0")
        self._set("grid/alarm", None, level > 800 or (level >= 200 and bool(self._get("grid/alarm"))))
        for key in self._stale:
            self._work_out(key)
        if self._stale:
            for name, sums in (("used", self._used_by_group), ("bill", self.daily.sum(axis=1))):
                self._set(f"all/{name}", None, int(sums.sum()))
                for group, amount in zip(GROUPS, sums.tolist(), strict=True):
                    self._set(f"feeder/{name}", group, amount)
            ranked = heapq.nsmallest(graph.TOP, ((-self._get("bill", key), key) for key in self.values["bill"]))
            self._set("all/top", None, [[key, -bill] for bill, key in ranked])
            self._set("all/first", None, self._get("bill", 0))
        changed = {(name, key) for (name, key), old in self._before.items() if old != self.values[name].get(key, 0)}
        self._stale, self._before = set(), {}
        return changed
