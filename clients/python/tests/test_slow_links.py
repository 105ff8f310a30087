"""Slow links, slow readers and long lives make a client slow at worst."""

import socket
import threading
import time
from contextlib import suppress

from conftest import PATIENCE_S, eventually

from wavefront import Client, Update
from wavefront._routes import Routes


def slow_way_to(address, bytes_per_s, step=1 << 16):
    host, port = address.split(":")
    listener = socket.create_server(("127.0.0.1", 0))

    def carry(source, target):
        with suppress(OSError):
            while data := source.recv(step):
                time.sleep(len(data) / bytes_per_s)
                target.sendall(data)
        for end in source, target:
            end.close()

    def accept():
        while True:
            ends = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in ends, ends[::-1]:
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def test_a_batch_that_takes_long_to_send_is_saved(start, monkeypatch):
    monkeypatch.setattr(Routes, "use_advertised", lambda _: None)
    client = Client(slow_way_to(start(1).nodes[0]["http"], 4e6), timeout=PATIENCE_S)
    # It must be more than the sockets can hold.
    updates = [Update("in/a", 1, 10**18 + key, int(time.time() * 1000), 10**18) for key in range(100_000)]
    client.writer().write(updates, timeout=PATIENCE_S)
    assert client.read("total").values == {"total": 100_000}


def test_a_sink_keeps_to_its_timeout_while_a_frame_is_arriving(start, monkeypatch):
    monkeypatch.setattr(Routes, "use_advertised", lambda _: None)
    cluster = start(1, graph={"sources": [{"name": f"meter/{number}"} for number in range(10_000)]})
    # The snapshot takes longer than the longest patience.
    sink, polls = Client(slow_way_to(cluster.nodes[0]["http"], 35_000, 2048), timeout=PATIENCE_S).sink("*"), []
    eventually(lambda: polls.append(sink.next(timeout=0)) or polls[-1])
    assert len(polls) > 1


def test_a_sink_that_is_polled_gives_the_frame_that_waits(client):
    sink, writer = client.sink("ratio"), client.writer()
    next(sink)
    for _ in range(5):
        writer.write({"in/a": 1})
    receipt = writer.write({"ratio": 1})
    eventually(lambda: sink._streams.waiting() >= receipt.wave - sink.position)
    assert sink.next(timeout=0).wave == receipt.wave


def test_nodes_that_have_left_are_forgotten_unless_they_were_given():
    routes, tried = Routes(["n0"]), []
    routes.use_advertised()
    for first in range(20):
        routes.learn(first + 1, {f"n{node}": True for node in range(first, first + 3)}, None)
    while node := routes.choose_besides(tried):
        tried.append(node)
    assert (sorted(tried[:3]), tried[3:]) == (["n19", "n20", "n21"], ["n0"])
