"""Keyed outputs, and signals with `per`."""

import time
from collections.abc import Callable

import pytest
from conftest import LocalCluster

from wavefront import Gap, Invalid, Keyed, Series, SignalError, Statement, Update

GRAPH = {
    "sources": [{"name": "meters"}],
    "reactors": [{"name": "used", "kind": "total_by_key", "inputs": ["meters"]}],
}


def test_one_key_is_read_and_followed(start: Callable[..., LocalCluster]) -> None:
    with start(1, graph=GRAPH).connect() as client:
        writer = client.writer()
        writer.write([Update("meters", 5, key=7), Update("meters", 6, key=8)])
        with client.sink("used", keys=[7, 9]) as sink:
            used = Keyed().apply(next(sink).values["used"])
            assert used.values == {7: 5}
            writer.write([Update("meters", 1, key=8)])
            writer.write([Update("meters", 2, key=8), Update("meters", 3, key=9)])
            assert used.apply(next(sink).values["used"]).values == {7: 5, 9: 3}
        assert Keyed().apply(client.read("used", keys=[8]).values["used"]).values == {8: 9}


def test_a_copy_that_missed_its_snapshot_keeps_saying_so(start: Callable[..., LocalCluster]) -> None:
    with start(1, graph=GRAPH).connect() as client:
        writer = client.writer()
        for first in range(0, 260_000, 20_000):
            writer.write([Update("meters", key * key % 1009, key) for key in range(first, first + 20_000)])
        with client.sink("used") as sink:
            used = Keyed().apply(next(sink).values["used"])
            writer.write({"meters": 1})
            for later in [next(sink).values["used"], SignalError("it failed"), {"changed": {}, "error": None}]:
                assert "260000 keys" in used.apply(later).error.cause
        assert used.apply(client.read("used", keys=[0]).values["used"]) == Keyed({0: 1})


def test_meters_are_read_followed_and_asked_for_their_past(start: Callable[..., LocalCluster]) -> None:
    day, meters = 86_400_000, range(1, 30_000)
    first_ms = (int(time.time() * 1000) // day - 2) * day
    days = {"zone": "UTC", "period": "day"}
    graph = {
        "keys": {"meter": {"expected": 100_000, "retain_days": 9}},
        "sources": [{"name": "dial", "per": "meter"}],
        "reactors": [
            {"name": "used", "kind": "register", "per": "meter", "inputs": ["dial"]},
            {"name": "daily", "kind": "close", "per": "meter", "inputs": ["used"], "params": days},
        ],
    }
    with start(1, graph=graph).connect() as client, client.sink("daily") as sink:
        daily = Keyed().apply(next(sink).values["daily"])
        client.writer().write([Series("dial", [0, key % 999 * 2 + 2], first_ms, day, key) for key in meters])
        assert Keyed().apply(client.read("used").values["used"]).values == {key: key % 999 * 2 + 2 for key in meters}
        assert len(daily.apply(next(sink).values["daily"]).values) == len(meters)
        times = first_ms, first_ms + day
        assert client.series("dial", *times, key=7).rows == [(first_ms, 0)]
        halves = {key: [(first_ms, key % 999 + 1), (first_ms + day // 2, key % 999 + 1)] for key in meters}
        assert client.series("used", *times, step_ms=day // 2).keys == halves
        assert client.series("daily", *times, key=7).rows == [Statement(*times, 16, 0)]
        with pytest.raises(Invalid, match="no running total"):
            client.series("dial", *times, step_ms=day)


def test_only_the_alarms_are_followed_and_an_invoice_has_lines(start: Callable[..., LocalCluster]) -> None:
    params = {"zone": "UTC", "period": "day", "meter": "used", "lines": [{"name": "use", "of": "used", "price": 3}]}
    graph = {
        "keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "on", "type": "bool", "per": "meter"}, {"name": "used", "per": "meter", "merge": "sum"}],
        "reactors": [{"name": "daily", "kind": "invoice", "per": "meter", "inputs": ["used"], "params": params}],
    }
    with start(1, graph=graph).connect() as client:
        writer, day_ms = client.writer(), (int(time.time()) // 86_400 - 2) * 86_400_000
        writer.write([Update("on", True, key=7), Update("on", False, key=8), Update("used", 5, key=7, at_ms=day_ms)])
        assert client.read("on", only="true").values == {"on": {"keys": {"7": True}}}
        with client.sink("on", only="true") as sink:
            alarms = Keyed().apply(next(sink).values["on"])
            writer.write([Update("on", False, key=7), Update("on", True, key=8), Update("on", False, key=9)])
            assert alarms.apply(next(sink).values["on"]).values == {8: True}
        lines = {"use": {"quantity": 5, "amount": 15}}
        statement = Statement(day_ms, day_ms + 86_400_000, 15, 0, 15, False, lines, missing_ms=0, estimated_ms=0)
        assert client.series("daily", day_ms, day_ms + 1, key=7).rows == [statement]


def test_an_exchange_is_one_series(start: Callable[..., LocalCluster]) -> None:
    hour, first_ms = 3_600_000, int(time.time() * 1000) - 86_400_000
    graph = {
        "keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "dial", "per": "meter"}],
        "reactors": [
            {"name": "used", "kind": "register", "per": "meter", "inputs": ["dial"], "params": {"no_meter": -1}},
            {"name": "load", "kind": "rate", "per": "meter", "inputs": ["used"]},
        ],
    }
    with start(1, graph=graph).connect() as client:
        writer = client.writer()
        writer.write([Series("dial", [500, 893_250], first_ms, 2 * hour, 7)])
        writer.write([Series("dial", [1500, -1, 893_000], first_ms + hour - 2, 1, 7)])
        for name, value in [("used", 1250), ("load", 250)]:
            assert Keyed().apply(client.read(name).values[name]).values == {7: value}


def test_a_level_has_a_series_and_its_source_gaps(start: Callable[..., LocalCluster]) -> None:
    hour, first_ms = 3_600_000, int(time.time() * 1000) - 86_400_000
    graph = {
        "keys": {"meter": {"expected": 10, "retain_days": 9}},
        "sources": [{"name": "p", "per": "meter"}],
        "reactors": [
            {"name": "now", "kind": "fresh_sum", "per": "meter", "inputs": ["p"], "params": {"ms": hour}},
            {"name": "load", "kind": "group_sum", "inputs": ["now"]},
        ],
    }
    with start(1, graph=graph).connect() as client:
        client.writer().write([Series("p", [1, None, 3], first_ms, hour, 7), Series("p", [5, 6, 7], first_ms, hour, 8)])
        times = first_ms, first_ms + 3 * hour
        assert client.series("load", *times, step_ms=hour).rows == [(first_ms, 6), (first_ms + 2 * hour, 10)]
        assert client.series("now", *times, step_ms=2 * hour).keys[8] == [(first_ms, 5), (first_ms + 2 * hour, 7)]
        missing = Gap(first_ms + hour, first_ms + 2 * hour, "missing")
        assert client.gaps("p", *times, every_ms=hour).keys == {7: [missing]}
        assert client.gaps("p", *times, key=7, every_ms=hour).rows == [missing]
