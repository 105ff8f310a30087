"""Keys and values as programs with NumPy have them."""

import time
from collections.abc import Callable, Iterator

import numpy
import pytest
from conftest import LocalCluster

from wavefront import Invalid, Series, Update

GRAPH = {"sources": [{"name": "ints"}, {"name": "floats", "type": "float"}]}


class Table:
    """Like a DataFrame, it iterates over its columns' names."""

    columns = (7,)

    def __iter__(self) -> Iterator[int]:
        return iter(self.columns)


def test_arrays_with_gaps_and_their_entries_fit_their_sources(start: Callable[..., LocalCluster]) -> None:
    at_ms = int(time.time() - 60) * 1000
    with start(1, graph=GRAPH).connect() as client:
        writer = client.writer()
        for source in ("ints", "floats"):
            last = Update(source, numpy.int64(3), at_ms=at_ms + 3, until_ms=numpy.int64(at_ms + 4))
            writer.write([Series(source, numpy.array([1, numpy.nan, 2]), at_ms, 1), last])
            assert [value for _, value in client.series(source, at_ms, at_ms + 9).rows] == [1, 2, 3]
        for values, step_ms in [(numpy.array([1.5]), 1), ({1: 2}, 1), ([1], numpy.timedelta64(1, "s"))]:
            with pytest.raises(Invalid):
                writer.write([Series("ints", values, at_ms, step_ms)])
        with pytest.raises(Invalid, match="not a Table"):
            writer.write([Series("ints", Table(), at_ms, 1)])
        for rounded in (numpy.array([123456789], "f4"), numpy.array([2049], "f2")):
            with pytest.raises(Invalid):
                writer.write([Series("ints", rounded, at_ms, 1)])
        for call in (client.read, client.sink):
            with pytest.raises(Invalid, match="`keys` is empty"):
                call("ints", keys=[])
