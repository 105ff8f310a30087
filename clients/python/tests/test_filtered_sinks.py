"""A sink with `only` or `keys` adds up to the read with the same filter, across edits and resumes."""

import json
import random
import subprocess
from collections.abc import Callable
from typing import Any

import pytest
from conftest import LocalCluster

from wavefront import Frame, Keyed, Update

FILTERS: list[dict[str, Any]] = [{"only": "true"}, {"keys": [1, 2]}, {"only": "true", "keys": [1, 2]}]
SOURCES = {"load": "meter", "other": "meter", "flow": "pipe", "unused": "pipe", "site": None}


def graph(watched: str | None) -> dict[str, Any]:
    def per(source: str) -> dict[str, str]:
        return {"per": space} if (space := SOURCES[source]) else {}

    def alarm(name: str, source: str) -> dict[str, Any]:
        params = {"on_above": 90, "off_below": 80}
        return {"name": name, "kind": "threshold", "inputs": [source], "params": params} | per(source)

    return {
        "keys": {space: {"expected": 10, "retain_days": 30} for space in ["meter", "pipe"]},
        "sources": [{"name": name} | per(name) for name in SOURCES],
        "reactors": [alarm("a/alarm", "site"), *([alarm("b/alarm", watched)] if watched else [])],
    }


def follow(copy: dict[str, Any], frame: Frame) -> dict[str, Any]:
    for name in frame.removed:
        copy.pop(name, None)
    for name, value in frame.values.items():
        if isinstance(value, dict):
            assert "keys" in value or isinstance(copy[name], Keyed), frame
            copy[name] = (Keyed() if "keys" in value else copy[name]).apply(value)
        else:
            copy[name] = value
    return copy


def alarms(copy: dict[str, Any]) -> dict[tuple[str, int | None], object]:
    by_key = {name: own.values if isinstance(own, Keyed) else {None: own} if own else {} for name, own in copy.items()}
    return {(name, key): value for name, values in by_key.items() for key, value in values.items()}


@pytest.mark.parametrize("seed", range(4))
def test_a_filtered_sink_adds_up_to_the_filtered_read(start: Callable[..., LocalCluster], seed: int) -> None:
    cluster, draw = start(1, graph=graph(None)), random.Random(seed)
    with cluster.connect() as client:
        writer = client.writer()
        sinks = [(client.sink("*/alarm", every_wave=True, **own), own) for own in FILTERS]
        copies = [follow({}, next(sink)) for sink, _ in sinks]
        for turn in range(40):
            if turn % 2:
                (cluster.folder / "next.json").write_text(json.dumps(graph(draw.choice([*SOURCES, "site", None]))))
                command = [cluster.program, "apply", "next.json", "--drop-state", "*", "--dir", "."]
                subprocess.run(command, cwd=cluster.folder, check=True)
            else:
                meters = [(name, key) for name in ["load", "other", "flow"] for key in range(4)]
                writer.write([Update(name, draw.choice([0, 100]), key) for name, key in [*meters, ("site", 0)]])
            for (sink, own), copy in zip(sinks, copies, strict=True):
                if draw.random() < 0.3:
                    sink.close()
                present = client.read("*/alarm", **own)
                for frame in sink:
                    follow(copy, frame)
                    if frame.wave >= present.wave:
                        break
                assert alarms(copy) == alarms(follow({}, present)), (turn, own)
        for sink, _ in sinks:
            sink.close()


def test_a_sink_of_alarms_begins_with_a_snapshot_though_none_is_on(start: Callable[..., LocalCluster]) -> None:
    cluster = start(1, graph=graph(None))
    with cluster.connect() as client, client.sink("*/alarm", only="true") as sink:
        first = sink.next(timeout=20)
        assert first is not None
        assert (first.snapshot, first.values) == (True, {})
    command = [cluster.program, "watch", "*/alarm", "--only", "true", "--json", "--frames", "1", "--dir", "."]
    assert json.loads(subprocess.check_output(command, cwd=cluster.folder, timeout=60))["snapshot"]
