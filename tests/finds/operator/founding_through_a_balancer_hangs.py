"""A founding hangs if the only address to join is that of a load balancer in front of the nodes.

Usage: founding_through_a_balancer_hangs.py PROGRAM [--control]. Uses operator/lib.py. The balancer hands each connection to the next of
seven nodes that accepts it. The founder starts last. In the control it hands all to the founder.
"""

import contextlib
import socket

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def split(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def copy(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)
    source.close()


def balance(listener: socket.socket, nodes: list[Node]) -> None:
    turns = itertools.cycle(nodes)
    while True:
        client, _ = listener.accept()
        for node in itertools.islice(turns, len(nodes)):
            with contextlib.suppress(OSError):
                server = socket.create_connection(split(node.peer))
                for ends in [(client, server), (server, client)]:
                    threading.Thread(target=copy, args=ends, daemon=True).start()
                break
        else:
            client.close()


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 7)
    founder, *others = cluster.nodes
    cluster.join = cluster.address()
    listener = socket.create_server(split(cluster.join))
    threading.Thread(target=balance, args=(listener, [founder] if control else cluster.nodes), daemon=True).start()
    for node in others:
        node.start()
    if not until(lambda: all(node.status() for node in others), 20):
        raise CannotRun("the nodes did not start")
    time.sleep(1)
    founder.start("--found", "--nodes", "7", "--graph", cluster.file("graph.json", GRAPH))
    if not cluster.wait(20):
        return f"after 20 s the founder waits for {founder.status().get('waiting_for')}"
    if len(cluster.running()) < 7:
        return "a node has ended"
    cluster.write("gw", 1, {"source": "meter", "value": 1})


main(test)
