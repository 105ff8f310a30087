"""How fast each input works off a backlog of dated readings, beside a client that only reads the same backlog."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition

import keyed
from processes import PATIENCE_S, Cluster, Lab, meters, until
from servers import HOST, Mosquitto, Tansu

METERS = 1000
SET_UP = """name = "grid"
server = "{}"
[[in]]
topic = "meters"
source = "{{to}}"
key = "id"
value = "wh"
time = "at"
"""


def payloads(readings: int, size: int, keys: int) -> list[str]:
    start_ms = int(time.time() - 86_400) * 1000
    if keys:
        # Each meter sends a list of its own.
        places = (("wh", keyed.key(n // size % keys), n // size // keys * size + n % size) for n in range(readings))
    else:
        places = ((f"m/{n % 8}", n % METERS, n // METERS) for n in range(readings))
    each = [{"to": source, "id": key, "at": start_ms + step * 1000, "wh": 7} for source, key, step in places]
    return [json.dumps(each[n : n + size] if size > 1 else each[n]) for n in range(0, readings, size)]


def fill_mqtt(lab: Lab, cluster: Cluster, messages: list[str]) -> tuple[str, float]:
    """Returns the server, and the seconds that the plain client took."""
    broker = Mosquitto(lab, "persistence false", "max_inflight_messages 1000")
    connector = cluster.connect("mqtt", SET_UP.format(broker.address))
    connector.says("subscribed")
    connector.stop()
    where = ["-h", HOST, "-p", str(broker.port), "-q", "1", "-t", "meters"]
    reader = ["mosquitto_sub", *where, "-c", "-i", "plain"]
    subprocess.run([*reader, "-E"], check=True)
    # It would end early once its packet numbers wrap around.
    for first in range(0, len(messages), 20_000):
        lines = "\n".join(messages[first : first + 20_000]) + "\n"
        subprocess.run(["mosquitto_pub", *where, "-l"], input=lines, text=True, check=True)
    start = time.monotonic()
    subprocess.run([*reader, "-C", str(len(messages))], stdout=subprocess.DEVNULL, check=True, timeout=PATIENCE_S)
    return broker.address, time.monotonic() - start


def fill_kafka(lab: Lab, _: Cluster, messages: list[str]) -> tuple[str, float]:
    broker = Tansu(lab, {"meters": 1}, storage="memory://tansu/")
    producer = Producer({"bootstrap.servers": broker.address, "queue.buffering.max.messages": 0, "linger.ms": 100})
    for message in messages:
        producer.produce("meters", message.encode())
    assert producer.flush(PATIENCE_S) == 0
    reader = Consumer({"bootstrap.servers": broker.address, "group.id": "plain", "fetch.queue.backoff.ms": 10})
    start, left = time.monotonic(), len(messages)
    reader.assign([TopicPartition("meters", 0, OFFSET_BEGINNING)])
    while left:
        records = reader.consume(min(left, 10_000), PATIENCE_S)
        assert records
        left -= len(records)
    return broker.address, time.monotonic() - start


def measure(lab: Lab, protocol: str, readings: int, size: int, keys: int) -> None:
    offset = {"name": "kafka/grid/meters/0"}
    cluster = Cluster(lab, keyed.graph(keys, offset) if keys else meters("sum_by_key", offset))
    expected = {"all": 7 * readings} if keys else {"all/count": readings, "all/total": 7 * readings}
    server, plain_s = {"mqtt": fill_mqtt, "kafka": fill_kafka}[protocol](lab, cluster, payloads(readings, size, keys))
    start = time.monotonic()
    connector = cluster.connect(protocol, SET_UP.format(server))
    until(lambda: cluster.read("all*") == expected)
    seconds = time.monotonic() - start
    cpu_s = int(Path(f"/proc/{connector.child.pid}/schedstat").read_text().split()[0]) / 1e9
    print(
        f"{protocol}, {size} to a message: {readings / seconds:,.0f} readings/s, exact, on {cpu_s / seconds:.0%} of a"
        f" core; the plain client {readings / plain_s:,.0f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("protocol", choices=["mqtt", "kafka"])
    parser.add_argument("--readings", type=int, default=1_000_000)
    parser.add_argument("--size", type=int, default=1, help="readings in a message")
    parser.add_argument("--keys", type=int, default=0, help="write to a keyed source of so many meters")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder)) as lab:
        measure(lab, options.protocol, options.readings, options.size, options.keys)
