"""Measures the promises that also depend on how fast the machines are."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from .record import Json, Record

Span = tuple[float, float]


@dataclass(frozen=True)
class Figure:
    what: str
    limit_s: float
    worst_s: float
    during: str
    over: int
    count: int

    def __str__(self) -> str:
        verdict = f"MISSED {self.over} of {self.count} times" if self.over else f"held {self.count} times"
        return f"{self.what} within {self.limit_s:g} s: {verdict}, worst {self.worst_s:.2f} s ({self.during})"


def figures(record: Record, sinks: tuple[str, ...] = ("rust/1", "python/1")) -> Iterator[Figure]:
    excused = [(outage["began"], outage["t"]) for outage in record["outage"]]
    excused += [(0, ebbed["t"]) for ebbed in record["ebbed"]]

    def during(start: float, end: float) -> list[Json]:
        return [fault for fault in record["fault"] if start < fault["t"] and fault["began"] < end]

    def less_hangs(start: float, end: float) -> Span:
        return start, end - max((fault["holds_outputs_s"] for fault in during(start, end)), default=0)

    def figure(what: str, limit_s: float, spans: list[Span]) -> Figure:
        judged = [(start, end) for start, end in spans if not any(start < b and a < end for a, b in excused)]
        start, end = max(judged, key=lambda span: span[1] - span[0], default=(0, 0))
        faults = [fault["name"] for fault in during(start, end)]
        over = sum(end - start > limit_s for start, end in judged)
        return Figure(what, limit_s, end - start, ", ".join(faults) or f"at {start:.1f}", over, len(judged))

    receipts = list({(r["writer"], r["seq"]): r for r in reversed(record["receipt"])}.values())
    streams = defaultdict(list)
    for frame in record["frame"]:
        streams[frame["stream"]].append(frame)
    for sink in sinks:
        frames, waves = streams[sink], [frame["wave"] for frame in streams[sink]]
        places = ((receipt["t"], bisect_left(waves, receipt["wave"])) for receipt in receipts)
        spans = [less_hangs(acknowledged, frames[at]["t"]) for acknowledged, at in places if at < len(frames)]
        yield figure(f"the sink {sink} has an acknowledged wave", 2, spans)
    loaded = [r["t"] for r in receipts if any(r["t"] < idle["loaded_until"] for idle in record["idle"])]
    yield figure("some write is acknowledged", 5, list(pairwise(sorted(loaded))))
    for what, limit_s in sorted({(served["what"], served["limit_s"]) for served in record["served"]}):
        waits = [served["t"] - served["since"] for served in record["served"] if served["what"] == what]
        yield Figure(what, limit_s, max(waits), "never excused", sum(wait > limit_s for wait in waits), len(waits))
    sent_at = {(sent["writer"], sent["seq"]): sent["t"] for sent in record["sent"]}
    ahead = [(r["t"], r["time_ms"] / 1000) for r in receipts]
    behind = [(r["time_ms"] / 1000, sent_at[r["writer"], r["seq"]]) for r in receipts]
    yield figure("wave time agrees with the writer's clock", 1, ahead + behind)
    for idle in record["idle"]:
        times = [frame["time_ms"] / 1000 for frame in streams["rust/1"] if idle["began"] < frame["t"] < idle["t"]]
        yield figure("an idle cluster makes a wave", 0.25, list(pairwise(times)))


def stalls(record: Record) -> list[str]:
    """Each silence of over a second, excused or not, to lay beside faults that came from outside."""
    end = min((idle["loaded_until"] for idle in record["idle"]), default=float("inf"))
    kinds = {"receipt": record["receipt"], "frame": [f for f in record["frame"] if f["stream"] == "rust/1"]}
    return [
        f"no {kind} for {later['t'] - earlier['t']:.1f} s from {earlier['t']:.1f}"
        for kind, events in kinds.items()
        for earlier, later in pairwise(events)
        if later["t"] - earlier["t"] > 1 and later["t"] < end
    ]
