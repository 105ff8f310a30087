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


class Labelled:
    """Like an xarray's DataArray, it has no `tolist`, and its items are arrays that equal nothing."""

    def __array__(self) -> object:
        return numpy.array([1.5, numpy.nan, 4.0])

    def __iter__(self) -> Iterator["Labelled"]:
        return iter([self] * 3)

    def __eq__(self, other: object) -> "Labelled":
        return self


def test_a_value_is_sent_or_refused_and_never_taken_for_a_gap(start: Callable[..., LocalCluster]) -> None:
    at_ms = int(time.time() - 60) * 1000
    with start(1, graph=GRAPH).connect() as client:
        writer = client.writer()
        writer.write([Series("floats", Labelled(), at_ms, 1)])
        assert client.series("floats", at_ms, at_ms + 9).rows == [(at_ms, 1.5), (at_ms + 2, 4.0)]
        for values in (numpy.array([1.5], numpy.longdouble), list(Labelled())):
            with pytest.raises(Invalid, match="cannot be written"):
                writer.write([Series("floats", values, at_ms, 1)])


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


class Encoded:
    """Like a dictionary-encoded column of pyarrow, its array has some value in place of each null."""

    def __array__(self) -> object:
        return numpy.array([5, 700, 700])

    def to_pylist(self) -> list[int | None]:
        return [5, None, 700]


def test_a_null_or_a_mask_neither_invents_nor_withdraws_a_reading(start: Callable[..., LocalCluster]) -> None:
    at_ms = int(time.time() - 60) * 1000
    with start(1, graph=GRAPH).connect() as client:
        writer = client.writer()
        writer.write([Series("ints", Encoded(), at_ms, 1)])
        for update in Update("ints", numpy.ma.masked, at_ms=at_ms), Series("ints", numpy.array(1), at_ms, 1):
            with pytest.raises(Invalid):
                writer.write([update])
        assert client.series("ints", at_ms, at_ms + 9).rows == [(at_ms, 5), (at_ms + 2, 700)]
