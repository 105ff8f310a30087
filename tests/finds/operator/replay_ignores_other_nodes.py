"""`replay` fails if the node that it asks dies during the download, though `--http` names others that go on.

Usage: SCRIPT PROGRAM [--control]. A follower is killed once it has sent the command a megabyte. It is the first of the addresses.
In the control another follower is killed.
"""

import contextlib
import socket

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "total", "kind": "total", "inputs": ["meter"]}],
}


def way_to(node: Node, fault) -> str:
    """An address that leads to the node, and calls `fault` after a megabyte."""
    address, passed = node.cluster.address(), [0]
    pair = lambda text: (text.split(":")[0], int(text.split(":")[1]))
    listener = socket.create_server(pair(address))

    def carry(source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                passed[0] += len(data)
                if passed[0] - len(data) < 1 << 20 <= passed[0]:
                    fault()
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        with listener, contextlib.suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(pair(node.http))
                for way in ends, ends[::-1]:
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return address


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3).found(GRAPH)
    updates = [
        {"source": "meter", "key": random.getrandbits(60), "value": random.getrandbits(40)} for _ in range(50000)
    ]
    for seq in range(1, 21):
        cluster.write("gw", seq, *updates)
    leader, faults = cluster.leader(), []
    first, other = (node for node in cluster.nodes if node is not leader)
    victim = other if control else first
    addresses = [way_to(first, lambda: faults.append(victim.stop())), other.http, leader.http]
    code, said = run(program, "replay", "--http", ",".join(addresses))
    if not faults:
        raise CannotRun(f"the download took another way: {said}")
    return f"expected a replay from another node, got: {said}" if code else None


main(test)
