"""Keyed outputs."""

from collections.abc import Callable

from conftest import LocalCluster

from wavefront import Keyed, SignalError, Update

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
