"""The client while nodes are killed, paused and replaced."""

import itertools
import json
import threading
import time
from concurrent.futures import Future
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from conftest import PATIENCE_S, eventually

from wavefront import Invalid, NotSent, Unsettled
from wavefront._transport import get, post


def in_thread(work, *arguments):
    """Unlike a pool's, this thread does not keep a failed test from ending."""
    future = Future()

    def run():
        try:
            future.set_result(work(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def test_every_write_counts_once_and_no_frame_is_missed(start):
    cluster = start(5)
    client = cluster.connect()
    sink = client.sink("total", "zero", "ratio")
    assert next(sink).values == {"total": 0, "zero": 0, "ratio": 0.0}
    saved, frames, is_over = [], [], threading.Event()

    def write(values):
        writer = client.writer()
        for value in itertools.takewhile(lambda _: not is_over.is_set(), values):
            saved.append((writer.write({"in/a": value}).wave, value))

    def listen():
        frames.extend(itertools.takewhile(lambda frame: "ratio" not in frame.values, sink))

    def wait_for_progress():
        writes, heard = len(saved), len(frames)
        eventually(lambda: (len(saved) > writes + 30 and len(frames) > heard + 5) or any(job.done() for job in jobs))

    jobs = [in_thread(listen), *(in_thread(write, itertools.count(first, 3)) for first in (1, 2, 3))]
    addresses = [node["http"] for node in cluster.nodes]
    for fault, mend in [(SIGSTOP, lambda node: cluster.signal(node, SIGCONT)), (SIGKILL, cluster.restart)] * 2:
        wait_for_progress()
        # The leader, and the node that the client uses.
        victims = {cluster.leader(), addresses.index(client._cluster.routes.choose()[0])}
        for node in victims:
            cluster.signal(node, fault)
        wait_for_progress()
        for node in victims:
            mend(node)
        cluster.wait_until_whole()
    is_over.set()
    for job in jobs[1:]:
        job.result()
    client.writer().write({"ratio": 1.0})
    jobs[0].result()

    totals = zip(sorted(saved), itertools.accumulate(value for _, value in sorted(saved)), strict=True)
    expected = {wave: {"total": total} for (wave, _), total in totals}
    assert [(frame.wave, frame.values) for frame in frames] == list(expected.items())


def test_a_sink_waits_for_none_of_a_run_of_paused_nodes(start, monkeypatch):
    """A client that sat out one of their questions would never get on."""
    monkeypatch.setattr("wavefront._cluster.PROBE_PATIENCE_S", 3600)
    cluster = start(9)
    client = cluster.connect()
    sink = client.sink("total")
    next(sink)
    addresses, paused = [node["http"] for node in cluster.nodes], [sink._node]
    while len(paused) < 4:
        paused.append(client._cluster.routes.choose_besides(paused))
    subscribed, subscribe = [], sink._subscribe
    monkeypatch.setattr(sink, "_subscribe", lambda node, wait_s: subscribed.append(node) or subscribe(node, wait_s))
    for node in paused:
        cluster.signal(addresses.index(node), SIGSTOP)

    running = next(node for node, address in enumerate(addresses) if address not in paused)
    write = in_thread(lambda: cluster.connect(running).writer().write({"in/a": 1}))
    frame = sink.next(timeout=PATIENCE_S)
    assert (frame.wave, frame.values) == (write.result().wave, {"total": 1})
    assert subscribed
    assert not set(subscribed) & set(paused)


def test_a_sink_keeps_a_silent_stream_until_another_has_a_frame(start, monkeypatch):
    """As when a new subscription must compute old waves again, and the first was only slow."""
    cluster = start(1)
    client = cluster.connect()
    sink = client.sink("total")
    next(sink)
    transport, is_over = client._cluster.transport, threading.Event()
    open_now = transport.open

    def open_late(node, request, patience_s):
        if request.target.startswith("/v1/subscribe"):
            is_over.wait()
        return open_now(node, request, patience_s)

    monkeypatch.setattr(transport, "open", open_late)
    cluster.signal(0, SIGSTOP)
    assert sink.next(timeout=1.5) is None
    cluster.signal(0, SIGCONT)
    receipt = client.writer().write({"in/a": 1})
    frame = sink.next(timeout=PATIENCE_S)
    is_over.set()
    assert (frame.wave, frame.values) == (receipt.wave, {"total": 1})


def test_a_write_waits_out_the_loss_of_a_majority(start):
    cluster = start(3)
    client = cluster.connect()
    writer, sink = client.writer(), client.sink("total", name="bills")
    sink.commit(next(sink).wave)
    paused = [node for node in range(3) if node != cluster.leader()]
    for node in paused:
        cluster.signal(node, SIGSTOP)
    with pytest.raises(Unsettled, match="may or may not be saved"):
        writer.write({"in/a": 5}, timeout=1)
    with pytest.raises(NotSent, match="was not sent"):
        writer.write({"in/a": 5})
    assert sink.next(timeout=1) is None

    for node in paused:
        cluster.signal(node, SIGCONT)
    receipt = writer.settle()
    assert writer.settle() is None
    for frame in [next(sink), next(client.sink("total", name="bills"))]:
        assert (frame.wave, frame.values) == (receipt.wave, {"total": 5})
    assert client.read("total").values == {"total": 5}


def test_a_bad_batch_that_met_a_paused_node_does_not_stop_its_writer(start):
    cluster = start(3)
    client = cluster.connect()
    writer = client.writer()
    cluster.signal(cluster.leader(), SIGSTOP)
    with pytest.raises(Invalid, match="in/c"):
        writer.write({"in/c": 1})
    writer.write({"in/a": 1})
    assert client.read("total").values == {"total": 1}


def test_a_client_outlives_the_only_node_that_it_was_given(start):
    cluster = start(3)
    client = cluster.connect(0)
    sink = client.sink("total")
    next(sink)
    cluster.signal(0, SIGKILL)
    receipt = client.writer().write({"in/a": 1})
    assert next(sink).wave == receipt.wave


def test_a_node_that_holds_for_a_new_leader_keeps_its_writer_and_its_sink(start, monkeypatch) -> None:
    """The node is a stand-in, since a real election may be over before the client's patience is."""
    client = start(1).connect()
    writer, sink = client.writer(), client.sink("total")
    writer.write({"in/a": 1})
    sink.close()
    asked: list[str] = []
    answers = [
        {"status": 429, "body": {"error": "overloaded", "message": "later"}},
        {"status": 200, "body": {"wave": 9000, "time_ms": 1, "index": 0}},
    ]

    class Holding(BaseHTTPRequestHandler):
        def hold(self, status: int, sign: bytes, end: str) -> None:
            asked.append(f"{self.command} {self.headers['Wavefront-Holds']}")
            self.rfile.read(int(self.headers["Content-Length"] or 0))
            self.send_response(status)
            self.end_headers()
            for _ in range(150):
                self.wfile.write(sign)
                time.sleep(0.02)
            self.wfile.write(end.encode())

        def do_POST(self) -> None:
            self.hold(202, b"\n", json.dumps(answers.pop(0)))

        def do_GET(self) -> None:
            self.hold(200, b":holding\n\n", 'data: {"wave": 9000, "time_ms": 1, "values": {"total": 3}}\n\n')

    with ThreadingHTTPServer(("127.0.0.1", 0), Holding) as server:
        in_thread(server.serve_forever)
        cluster = client._cluster
        monkeypatch.setattr(cluster.routes, "patience_s", lambda _: 1.5)
        monkeypatch.setattr(cluster, "survey_if_due", lambda _: None)
        ask, stand_in = cluster.transport.open, f"127.0.0.1:{server.server_port}"
        monkeypatch.setattr(cluster.transport, "open", lambda _, *rest: ask(stand_in, *rest))
        frame = in_thread(lambda: sink.next(timeout=PATIENCE_S))
        assert (writer.write({"in/a": 2}, timeout=PATIENCE_S).wave, frame.result().wave) == (9000, 9000)
        server.shutdown()
    assert sorted(asked) == ["GET true", "POST true", "POST true"]


def is_running(thread: Path) -> bool:
    try:
        return "State:\tT" not in (thread / "status").read_text()
    except OSError:  # It has ended meanwhile.
        return False


def test_a_node_says_that_it_holds_while_the_leader_is_replaced(start) -> None:
    cluster = start(3)
    transport, leader = cluster.connect()._cluster.transport, cluster.leader()
    follower = cluster.nodes[leader - 1]["http"]
    events = transport.open(follower, get("/v1/subscribe", signals="total"), PATIENCE_S)
    cluster.signal(leader, SIGSTOP)
    # On a busy machine some of its threads run on for a while, and could save the write.
    threads = Path(f"/proc/{cluster.nodes[leader]['pid']}/task")
    while any(map(is_running, threads.iterdir())):
        time.sleep(0.001)
    write = post("/v1/write", {"writer": "w", "seq": 1, "updates": [{"source": "in/a", "value": 1}]})
    answer = transport.open(follower, write, PATIENCE_S)
    assert (answer.status, set(json.loads(answer.read()))) == (202, {"status", "body"})
    assert b":holding\n" in iter(events.readline, b"")
