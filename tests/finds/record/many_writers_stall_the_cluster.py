"""With many more writers than `busy_writers`, a lost leader stops all writes for many seconds.

Needs Linux, root, nftables, Python 3.11 and grpcio.
    many_writers_stall_the_cluster.py PROGRAM [--control] [WRITERS RATE] [-- flags for every node]

Three nodes with default settings. 100,000 writers take turns to send a batch of one update, 60,000 a second at most.
After 25 s, once the last checkpoint is 8 s old, that load ends and the leader is killed.
The control sends at the same rate from 4,000 writers.
"""

import asyncio
import itertools
import queue
import sys
import threading
import time

from lib import Cluster, Service, now, run

GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "sum", "inputs": ["x"]}]}
AT_ONCE, LOAD_S = 2_000, (25, 50)


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, data):
    return bytes([number << 3 | 2]) + varint(len(data)) + data


def read_varint(data, at):
    number = shift = 0
    while data[at] > 127:
        number, shift, at = number | (data[at] & 127) << shift, shift + 7, at + 1
    return number | data[at] << shift, at + 1


def fill(node, writers, rate, stop):
    """Gives how many batches were acknowledged."""
    import grpc

    with grpc.insecure_channel("%s:%d" % node.http, options=[("grpc.enable_http_proxy", 0)]) as channel:
        signals = channel.unary_unary("/wavefront.v1.Wavefront/Resolve")(field(1, b"x"), timeout=10)
        graph = signals[: read_varint(signals, 1)[1]] if signals[0] == 8 else b""
        updates = field(5, graph + field(2, b"\0") + field(4, b"\2"))
        requests, began, saved = queue.Queue(), now(), 0
        answers = channel.stream_stream("/wavefront.v1.Wavefront/Write")(
            iter(requests.get, None), timeout=LOAD_S[1] + 40
        )
        numbers = [b"\x08" + varint(it) for it in range(writers)]
        for seq in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(1)):
            tail = b"\x18" + varint(seq) + updates
            for first in range(0, writers, AT_ONCE):
                todo = range(first, min(writers, first + AT_ONCE))
                stop.wait(max(0, began + saved / rate - now()))
                while todo and not stop.is_set():
                    name = lambda it: field(2, b"meter-%d" % it) if seq == 1 else b""
                    requests.put(b"".join(field(1, numbers[it] + name(it) + tail) for it in todo))
                    left, todo = len(todo), []
                    while left:
                        message, at = next(answers), 0
                        while at < len(message) and message[at] == 10:
                            size, at = read_varint(message, at + 1)
                            if size > 32:  # Only a refusal, with its text, is that long.
                                todo.append(read_varint(message, at + 1)[0] if message[at] == 8 else 0)
                            else:
                                saved += 1
                            at, left = at + size, left - 1
                    time.sleep(0.1 if todo else 0)
        requests.put(None)
        return saved


def elections(cluster):
    return sum(node.log().count("event=elected") for node in cluster.nodes)


async def main():
    words, flags = (
        (sys.argv, [])
        if "--" not in sys.argv
        else (sys.argv[: sys.argv.index("--")], sys.argv[sys.argv.index("--") + 1 :])
    )
    writers, rate = [int(it) for it in words[2:] if it.isdigit()] or (100_000, 60_000)
    writers = 4_000 if "--control" in words else writers
    cluster, stop = Cluster(words[1], 3, GRAPH, flags), threading.Event()
    try:
        await cluster.found()
        service, began, leader = Service(cluster, signals="y", pause=0.05), now(), await cluster.leader()
        load = asyncio.create_task(asyncio.to_thread(fill, leader, writers, rate, stop))
        checkpoint, since = None, now()
        while now() < began + LOAD_S[1] and (now() < began + LOAD_S[0] or now() < since + 8):
            if (wave := (await leader.status()).get("checkpoint_wave", checkpoint)) != checkpoint:
                checkpoint, since = wave, now()
            await asyncio.sleep(0.1)
        stop.set()
        saved, loaded = await load, service.longest_without_write(began, now())
        print(
            f"{saved} batches of {writers} writers in {now() - began:.0f} s, with no fault: "
            f"{elections(cluster)} elections, and no write for up to {loaded:.1f} s",
            flush=True,
        )
        await cluster.whole(15)
        before, leader, began, killed = elections(cluster), await cluster.leader(), now(), 0.0
        if leader:
            leader.kill()
            others = [it for it in cluster.nodes if it is not leader]
            while now() < began + 35 and not any(at > began + 1 for it in others for at, _ in service.acks[it][-1:]):
                await asyncio.sleep(0.2)
            await asyncio.sleep(2)
            killed = service.longest_without_write(began, now(), others)
            print(
                f"the leader was killed {began - since:.0f} s after a checkpoint: "
                f"{elections(cluster) - before} elections, and no write for {killed:.1f} s"
            )
        service.stop()
        if max(loaded, killed) > 5:
            print(f"expected: some write is acknowledged every 5 s\ngot: none for {max(loaded, killed):.1f} s")
            return 1
        return 0 if leader else 2
    finally:
        stop.set()
        cluster.close()


run(main)
