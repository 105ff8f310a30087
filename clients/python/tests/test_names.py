"""Names for keys."""

from collections.abc import Callable

import pytest
from conftest import LocalCluster

from wavefront import Invalid, Keyed, NameTaken, Series, Update

AT_MS = 1_767_225_600_000
SPACE = {"expected": 10, "retain_days": 36_500}
GRAPH = {
    "keys": {"meter": SPACE, "feeder": SPACE},
    "sources": [
        {"name": "meter/name", "per": "meter", "type": "name"},
        {"name": "feeder/name", "per": "feeder", "type": "name"},
        {"name": "feeder_of", "per": "meter", "maps_to": "feeder"},
        {"name": "wh", "per": "meter"},
    ],
}


def test_names_are_written_read_and_followed(start: Callable[..., LocalCluster]) -> None:
    odd, long = "a&b=c+d ½", str(2**64)
    with start(1, graph=GRAPH).connect() as client, client.sink("feeder_of", keys=[odd, 7]) as sink:
        feeder_of = Keyed().apply(next(sink).values["feeder_of"])
        mappings = [Update("feeder_of", "F-12", key=odd), Update("feeder_of", 3, key="007")]
        client.writer().write([*mappings, *(Series("wh", [1, 2], AT_MS, 1000, key=key) for key in (long, "²"))])
        assert feeder_of.apply(next(sink).values["feeder_of"]).values == {odd: "F-12", 7: 3}
        rows = [(AT_MS, 1), (AT_MS + 1000, 2)]
        assert client.series("wh", AT_MS, AT_MS + 2000).keys == {long: rows, "²": rows}
        assert client.series("wh", AT_MS, AT_MS + 2000, key="²").rows == rows
        assert set(client.gaps("wh", AT_MS - 1000, AT_MS).keys) == {long, "²"}
        for keys in "F-12", ["a,b"]:
            with pytest.raises(Invalid):
                client.read("wh", keys=keys)

        names = [f"F-{nth}" for nth in range(2500)]
        keys = client.save_names("feeder", names)
        assert keys[12] == 1798161028137145
        assert client.names("feeder", [*keys, 3]) == [*names, None]


def test_a_name_that_is_taken_costs_its_batch_and_no_number(start: Callable[..., LocalCluster]) -> None:
    with start(1, graph=GRAPH).connect() as client:
        writer = client.writer("gateway")
        writer.write([Update("wh", 1, key="M1764FE24BF9FBE")])
        with pytest.raises(NameTaken, match="M1764FE24BF9FBE"):
            writer.write([Update("wh", 2, key=7), Update("wh", 3, key="M0C4580AC29794C")])
        writer.write([Update("wh", 4, key=8)])
        assert writer.next_seq == 3
        assert Keyed().apply(client.read("wh").values["wh"]).values == {"M1764FE24BF9FBE": 1, 8: 4}


def test_a_copy_has_each_key_once_however_it_is_spelled(start: Callable[..., LocalCluster]) -> None:
    names = [("é-Meter" * 16).encode()[-size:].decode(errors="ignore") for size in range(1, 129)]
    names = list(dict.fromkeys(names))
    with start(1, graph=GRAPH).connect() as client:
        numbers = [str(key) for key in client.save_names("meter", names)]
    copy = Keyed().apply({"keys": dict.fromkeys(numbers, 1)})
    assert copy.apply({"changed": dict.fromkeys(names, 2)}).values == dict.fromkeys(names, 2)
    assert copy.apply({"changed": {numbers[0]: 3}}).values == {int(numbers[0]): 3} | dict.fromkeys(names[1:], 2)
    assert copy.apply({"changed": {names[0]: None} | dict.fromkeys(numbers[1:])}).values == {}
