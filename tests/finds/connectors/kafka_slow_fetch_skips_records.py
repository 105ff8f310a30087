"""A Kafka connector that has caught up skips records without a word when one fetch takes over 5 s, as a burst does on a slow link.

It saves the position past them, sets nothing aside, logs nothing, and never counts them.
Needs confluent-kafka and Tansu, and the lib.py of tests/finds/connectors. All settings are the defaults. The connector's
link to the broker carries 1 Mbit/s. With --control it carries 4 Mbit/s, so that no fetch takes 5 s.
"""

from confluent_kafka import Producer
from lib import *

BURST = 900


class SlowLink(Proxy):
    def pump(self, source, sink, gate):
        try:
            while data := source.recv(4096):
                if gate is self.to_client:
                    time.sleep(len(data) / self.bytes_per_s)
                sink.sendall(data)
        except OSError:
            pass
        self.close(source, sink)


class FarTansu(Tansu):
    """It names the link as its address. Producers' records go the other way, which is fast."""

    def __init__(self, lab, bytes_per_s):
        self.lab, self.port = lab, free_port()
        self.link = SlowLink(lab, self)
        self.link.bytes_per_s = bytes_per_s
        self.url = f"tcp://{self.address}"
        urls = ["--listener-url", self.url, "--advertised-listener-url", f"tcp://{self.link.address}"]
        (lab.folder / "tansu").mkdir()
        self.process = Process(
            lab, "tansu", program("tansu"), "broker", "--silent", "--storage-engine", "sqlite://tansu/tansu.db", *urls
        )
        need(self.is_ready, "Tansu")


def test(lab):
    broker = FarTansu(lab, 500_000 if lab.control else 125_000)
    broker.create("meters", 2)
    positions = [{"name": f"kafka/grid/meters/{n}"} for n in range(2)]
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, *positions]})
    set_up = f'name = "grid"\nserver = "{broker.link.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\nvalue = "wh"\n'
    connector = cluster.connect("kafka", set_up).says("subscribed")
    producer, sent = Producer({"bootstrap.servers": broker.link.address, "log_level": 0, "linger.ms": 50}), 0

    def publish(partition, count):
        nonlocal sent
        for _ in range(count):
            producer.produce("meters", json.dumps({"wh": 1, "note": "x" * 1000}).encode(), partition=partition)
        if producer.flush(30):
            raise CannotRun("cannot produce")
        sent += count

    for _ in range(3):
        publish(0, 1), publish(1, 1)
        need(lambda: sum(cluster.offsets()) == sent, "the connector to catch up")
        time.sleep(0.5)
        # One gateway reports as usual, and another catches up after an outage.
        publish(0, 60), publish(1, BURST)
        need(lambda: sum(cluster.offsets()) == sent, "the connector to catch up", 60)
        if not wait(lambda: cluster.value("wh") == sent, 8):
            break
    got = cluster.value("wh")
    said = [line for line in connector.log().splitlines() if "INFO" not in line.upper()]
    return verdict(
        got == sent,
        f"wh = {sent}",
        f"wh = {got}, offsets {cluster.offsets()}, set aside: {len(cluster.set_aside('kafka'))}, "
        f"it runs: {connector.runs()}, warnings: {said}",
    )


main(test)
