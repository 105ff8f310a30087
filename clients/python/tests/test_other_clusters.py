"""A client stays with its own cluster, whoever answers at an address, and works through a tunnel."""

import itertools
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

import pytest
from conftest import PATIENCE_S, LocalCluster

from wavefront import Client, OtherCluster

Start = Callable[..., LocalCluster]


@pytest.fixture
def stranger(program: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    folder = tmp_path_factory.mktemp("stranger")
    with ExitStack() as stack:
        yield LocalCluster(program, folder, stack, 1)


@contextmanager
def balancer(backends: list[str], own: LocalCluster, stranger: LocalCluster) -> Iterator[str]:
    """Forwards each connection to the next backend, and makes the advertised addresses the stranger's."""
    turns = itertools.count()

    def copy(source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                for node in own.nodes:
                    chunk = chunk.replace(node["http"].encode(), stranger.nodes[0]["http"].encode())
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)

    class Forward(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            host, port = backends[next(turns) % len(backends)].split(":")
            with socket.create_connection((host, int(port))) as node:
                threading.Thread(target=copy, args=(node, self.request), daemon=True).start()
                copy(self.request, node)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Forward) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def total(cluster: LocalCluster) -> object:
    with cluster.connect() as client:
        return client.read("total").values["total"]


@pytest.mark.parametrize("has_stranger_behind", [False, True])
def test_it_works_through_a_tunnel(start: Start, stranger: LocalCluster, has_stranger_behind: bool) -> None:
    own = start(3)
    backends = [stranger.nodes[0]["http"]] * has_stranger_behind + [own.nodes[0]["http"]]
    cluster_id = own.file["cluster_id"] if has_stranger_behind else None
    with (
        balancer(backends, own, stranger) as address,
        Client(address, timeout=PATIENCE_S, cluster_id=cluster_id) as client,
        client.sink("total") as sink,
    ):
        writer = client.writer()
        next(sink)
        for count in (1, 2, 3):
            writer.write({"in/a": 1})
            assert next(sink).values == client.read("total").values == {"total": count}
    assert (total(own), total(stranger)) == (3, 0)


def test_it_stops_when_its_address_leads_to_another_cluster_for_good(start: Start, stranger: LocalCluster) -> None:
    own = start(1)
    backends = [own.nodes[0]["http"]]
    with balancer(backends, own, stranger) as address, Client(address, timeout=PATIENCE_S) as client:
        assert client.cluster_id == own.file["cluster_id"] != stranger.file["cluster_id"]
        backends[0] = stranger.nodes[0]["http"]
        client.close()
        with pytest.raises(OtherCluster):
            client.writer().write({"in/a": 1})
    assert total(stranger) == 0
