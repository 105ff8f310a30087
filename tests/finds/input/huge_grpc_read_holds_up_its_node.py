"""One gRPC read of a million signals holds up the small reads of its node, which the same read in pages does not.

Needs Python 3, grpcio and 1 GB of memory. One node with default settings. Both ways take turns, so that the machine is as
busy for each. The control reads in pages both times.
"""

import statistics

import grpc
from lib import *

SIGNALS, PAGE = 1_000_000, 50_000
GRAPH = {"sources": [{"name": f"m/{i}", "initial": i} for i in range(SIGNALS)] + [{"name": "other"}]}


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def request(first: int, count: int) -> bytes:
    """A `ReadRequest` for these numbers of `m/*`."""
    numbers = b"\x08" + varint(first) + b"\x10" + varint(count)
    return b"\x0a\x03m/*\x1a" + varint(len(numbers)) + numbers


def longest_wait_ms(c: Cluster, page: int) -> float:
    options = [("grpc.max_receive_message_length", -1)]
    with grpc.insecure_channel(f"127.0.0.1:{c.http[0]}", options) as channel, Bystander(c) as other:
        for first in range(0, SIGNALS, page):
            try:
                channel.unary_unary("/wavefront.v1.Wavefront/Read")(request(first, page), timeout=60)
            except grpc.RpcError as error:
                # A busy machine may make the node answer "try again".
                if error.code() != grpc.StatusCode.UNAVAILABLE or c.dead():
                    cannot_run(error)
    return other.read_s * 1000


with Cluster(GRAPH, nodes=1) as c:
    turns = [(longest_wait_ms(c, PAGE), longest_wait_ms(c, PAGE if CONTROL else SIGNALS)) for _ in range(5)]
    paged, whole = map(statistics.median, zip(*turns))
    print(f"expected another client's read to wait about {paged:.0f} ms at most, as beside the pages")
    print(f"got      {whole:.0f} ms")
    sys.exit(int(whole > 3 * paged))
