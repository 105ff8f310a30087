"""The client against one healthy node."""

import json
import math
import re
import socket
import subprocess
import tomllib
from contextlib import suppress

import numpy as np
import pytest
from conftest import GRAPH, ROOT, eventually

from wavefront import (
    AlreadySaved,
    Client,
    Error,
    Estimate,
    HistoryGone,
    Invalid,
    NoValue,
    Rejected,
    Series,
    SignalError,
    Unreachable,
    Update,
    __version__,
)

NOON = 1_609_502_400_000


def test_typed_values_go_in_and_come_out(client):
    with client.sink("*") as sink:
        snapshot = next(sink)
        assert snapshot.snapshot
        assert len(snapshot.values) == 6
        by_key = [Update("in/b", 5, key=1), Update("in/b", 6, 2, at_ms=NOON), Update("in/b", 9, 2, at_ms=NOON - 1)]
        receipt = client.writer().write(
            [Update("in/a", 1 << 60), Update("ratio", 2), Update("open & ø?", True), *by_key]
        )
        frame = next(sink)
    assert (frame.wave, frame.time_ms, frame.snapshot) == (receipt.wave, receipt.time_ms, False)
    assert frame.get("total", int) == (1 << 60) + 11
    assert frame.get("ratio", float) == 2.0
    assert frame.get("zero", int) is None
    with pytest.raises(NoValue, match="no int"):
        frame.get("open & ø?", int)
    assert client.read("open & ø?", "zero").values == {"open & ø?": True, "zero": 0}
    assert client.read("total", wave=snapshot.wave).values == {"total": 0}


def test_an_interval_gives_way_to_a_shorter_one_until_that_is_withdrawn(client):
    writer, hour = client.writer(), 3_600_000
    for update, total in [
        (Update("in/b", 80, at_ms=NOON, until_ms=NOON + 8 * hour), 80),
        (Update("in/b", 7, at_ms=NOON - hour, until_ms=NOON + hour), 7),
        (Update("in/b", None, at_ms=NOON - hour), 80),
        (Update("in/b", None, at_ms=NOON), 0),
    ]:
        writer.write([update])
        assert client.read("total").values == {"total": total}
    with pytest.raises(Invalid, match="must be after"):
        writer.write([Update("in/b", 1, at_ms=NOON, until_ms=NOON)])


def test_a_series_is_a_reading_for_each_step_that_has_a_value(client):
    writer, key = client.writer(), np.uint64(2**63)
    writer.write([Series("in/a", np.array([1, 2, 4]), NOON, 1000), Series("in/a", [8, None, 16], NOON, 1000)])
    writer.write([Series("in/b", np.ma.array([32, 64, 128], mask=[0, 0, 1]), NOON, 1000, key, intervals=True)])
    writer.write([Series("ratio", np.array([0.5, 0.25, np.nan]), np.int64(NOON), 1000)])
    assert client.read("in/*", "ratio").values == {"in/a": 31, "in/b": 64, "ratio": 0.25}
    with pytest.raises(Invalid, match="step_ms"):
        writer.write([Series("in/a", [1, 2], NOON, 0)])


def test_an_error_is_not_taken_for_a_value(client):
    client.writer().write({"in/a": 2**63 - 1, "in/b": 1})
    frame = client.read("total")
    assert isinstance(frame.values["total"], SignalError)
    with pytest.raises(NoValue, match="overflow"):
        frame.get("total", int)
    with pytest.raises(NoValue):
        bool(frame.values["total"])


def test_a_writer_with_a_lifetime_writes_only_within_it(client):
    client.writer_for(3600).write({"in/a": 1})
    with pytest.raises(Invalid, match="name has ended"):
        client.writer_for(-3600).write({"in/a": 1})
    assert client.read("total").values == {"total": 1}


def test_an_estimate_gives_way_to_an_actual_reading(client):
    client.writer().write([Update("in/b", 1, at_ms=NOON)])
    client.writer().write([Update("in/b", 2, at_ms=NOON, revision=1, quality="estimated")])
    client.writer().write([Series("in/b", [3, 4], NOON, 1, revision=1, quality="estimated")])
    rows = client.series("in/b", NOON, NOON + 2).rows
    assert rows == [(NOON, 1), (NOON + 1, 4)]
    assert [isinstance(row, Estimate) for row in rows] == [False, True]


def test_gaps_are_only_for_sources_with_keys(client):
    with pytest.raises(Invalid, match="no source with `per`"):
        client.gaps("in/b", NOON, NOON + 1, key=1, every_ms=1)


def test_mistakes_are_named_and_leave_the_writer_as_it_was(client):
    writer = client.writer()
    for updates, cause in [
        ({"in/a": 1, "in/c": 1}, "in/c"),
        ({"total": 1}, "only sources"),
        ([Update("in/b", 1, at_ms=NOON // 1000)], "looks like seconds"),
        ([Update("in/b", 1, revision=1)], "needs the at_ms"),
        ([Update("in/b", 1, quality="estimated")], "an estimate needs at_ms"),
        ({"in/a": 0.5}, "whole number"),
        ({"ratio": math.nan}, "cannot be written"),
        ({"in/a": object()}, "cannot be written"),
        ([Update("in/a", 1)] * 100_001, "split it"),
        ({"in/a": "x" * (17 << 20)}, "split it"),
    ]:
        with pytest.raises(Invalid, match=cause):
            writer.write(updates)
    writer.write({"in/a": 1})
    assert client.read("total").values == {"total": 1}
    with pytest.raises(Invalid, match="matches no signal"):
        next(client.sink("nothing*"))
    with pytest.raises(Invalid, match="use patterns"):
        client.read("x" * 100_000)
    with pytest.raises(Invalid, match="named sink"):
        client.sink("total").commit(1)


def test_a_restarted_writer_counts_each_batch_once(client):
    writer = client.writer("gateway")
    receipts = [writer.write({"in/a": seq}) for seq in range(1, 71)]
    assert client.writer("gateway", 70).write({"in/a": 70}) == receipts[-1]
    old = client.writer("gateway", 1)
    with pytest.raises(AlreadySaved):
        old.write({"in/a": 1})
    assert old.next_seq == 2
    with pytest.raises(Rejected, match="other updates"):
        client.writer("gateway", 70).write({"in/a": 0})
    with pytest.raises(Rejected) as gap:
        client.writer("gateway", 80).write({"in/a": 0})
    assert gap.value.expected == 71
    assert client.read("total").values == {"total": sum(range(71))}


def test_a_named_sink_goes_on_from_its_commit(client):
    name = "bills/../ø ?#"
    waves = [client.writer().write({"in/a": 1}).wave for _ in range(3)]
    client.sink("total", name=name).commit(waves[0])
    with client.sink("total", name=name) as sink:
        assert [next(sink).values["total"] for _ in range(2)] == [2, 3]
    with client.sink("total", name=name, after=waves[1]) as sink:
        assert next(sink).wave == waves[2]
    client.drop_sink(name)
    with client.sink("total", name=name) as sink:
        assert next(sink).snapshot


def test_late_copies_of_commits_and_drops_do_nothing(client, monkeypatch):
    transport, sent = client._cluster.transport, []
    call = transport.call
    monkeypatch.setattr(transport, "call", lambda *request: sent.append(request) or call(*request))

    def starts_anew_after(copies):
        for request in copies:
            with suppress(Error):
                call(*request)
        with client.sink("total", name="bills", every_wave=True) as sink:
            return next(sink).snapshot

    client.drop_sink("bills")
    drops = len(sent)
    client.sink("total", name="bills").commit(client.writer().write({"in/a": 1}).wave)
    commits = sent[drops:]
    assert not starts_anew_after(sent[:drops])
    client.drop_sink("bills")
    assert starts_anew_after(commits)


def test_a_quiet_sink_times_out_and_keeps_its_position_fresh(client):
    with client.sink("total") as sink, client.sink("total", every_wave=True) as every:
        first = next(sink)
        while sink.position == first.wave:
            assert sink.next(timeout=0) is None
        receipt = client.writer().write({"in/a": 1})
        assert eventually(lambda: sink.next(timeout=0)).wave == receipt.wave
        assert [next(every).values for _ in range(2)] == [{"total": 1}, {}]


def test_writers_and_sinks_go_on_across_a_change_of_the_graph(start):
    cluster = start(1)
    client = cluster.connect()
    writer, sink = client.writer(), client.sink("total", "z*")
    writer.write({"in/a": 1})
    next(sink)
    changed = {"sources": [{"name": "first"}, *GRAPH["sources"]], "reactors": GRAPH["reactors"][:1]}
    (cluster.folder / "changed.json").write_text(json.dumps(changed))
    subprocess.run([cluster.program, "apply", "changed.json", "--dir", "."], cwd=cluster.folder, check=True)
    writer.write({"in/a": 1, "first": 5})
    assert [(frame.removed, frame.values) for frame in (next(sink), next(sink))] == [
        (("zero",), {}),
        ((), {"total": 2}),
    ]


def test_history_that_is_gone_is_reported(start):
    client = start(1, "--set", "history_s=1", "--set", "segment_bytes=4096").connect()
    writer = client.writer()
    first = writer.write({"in/a": 1}).wave
    eventually(lambda: writer.write([Update("in/a", 1)] * 5000) and client.status()["history_wave"] > first)
    with pytest.raises(HistoryGone) as gone:
        eventually(lambda: writer.write([Update("in/a", 1)] * 5000) and not next(client.sink("*", after=first)))
    assert gone.value.oldest > first


def test_bad_addresses_are_named():
    with pytest.raises(Invalid, match="host:port"):
        Client("localhost")
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed.getsockname()[1]}"
        with pytest.raises(Unreachable, match=f"{address}.*refused"):
            Client(address, timeout=0.1)


def test_its_version_is_that_of_the_crates():
    assert __version__ == tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]


def test_the_manuals_example_runs(start, capsys):
    example = re.search(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)[1]
    graph = tomllib.loads((ROOT / "examples/grid.toml").read_text())
    exec(example.replace("127.0.0.1:7400", start(1, graph=graph).nodes[0]["http"]), {})
    assert capsys.readouterr().out.split() == ["812", "1262"]
