"""Readers page through a past wave over gRPC while the graph is edited. A page of 4 signals now and then comes with the values of all 200,
though it names only its 4.

Needs grpcio. --control makes no edits. With --present they page through the present, and an edit gets a page refused as invalid.
"""

# Also: --present
import collections

import grpc
from lib import *

SIGNALS, READERS, SECONDS = 200, 12, 25
IS_PAST = "--present" not in sys.argv


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def fields(message):
    """Of a message that has only varints and strings of bytes."""
    found, rest = collections.defaultdict(list), iter(message)

    def number(byte):
        return byte if byte < 128 else byte & 127 | number(next(rest)) << 7

    for tag in rest:
        value = number(next(rest))
        found[tag >> 3].append(bytes(next(rest) for _ in range(value)) if tag & 7 == 2 else value)
    return found


def main():
    with Cluster({"sources": [{"name": f"m/{n}", "initial": 1} for n in range(SIGNALS)]}) as c:
        read = grpc.insecure_channel(c.http[1]).unary_unary("/wavefront.v1.Wavefront/Read")
        sizes, end = collections.Counter(), time.time() + SECONDS
        wave = c.edit({"sources": [{"name": "z"}]})

        def pages(first):
            while time.time() < end and len(sizes) < 2:
                try:
                    request = (
                        b"\x0a\x03m/*"
                        + (b"\x10" + varint(wave)) * IS_PAST
                        + b"\x1a\x04\x08"
                        + varint(first)
                        + b"\x10\x04"
                    )
                    answer = fields(read(request, timeout=5))
                    # Each value takes one byte.
                    sizes[len(fields(answer[1][0])[2]), len(fields(answer[2][0])[5][0])] += 1
                except grpc.RpcError as error:
                    if not IS_PAST and error.code() == grpc.StatusCode.INVALID_ARGUMENT:
                        sizes[0, 0] += 1

        readers = [threading.Thread(target=pages, args=[4 * n + 1]) for n in range(READERS)]
        for reader in readers:
            reader.start()
        while time.time() < end and len(sizes) < 2:
            time.sleep(0.2)
            if not CONTROL:
                wave = c.edit({"sources": [{"name": f"z/{wave}"}]})
        for reader in readers:
            reader.join()
    print("answers by (names, values):", dict(sizes))
    return [(4, 4)], sorted(sizes)


run(main)
