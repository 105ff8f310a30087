"""A backlog is a day old. One partition of it begins with 5,000 records of a producer whose clock was 23 hours ahead.
That partition waits until the others are done, and the source has by then forgotten its readings' times.

Needs confluent-kafka and Tansu. With --control only 20 records have that clock.
"""

from confluent_kafka import Producer
from lib import *

READINGS, PARTITIONS, DAY_AGO_MS = 21_600, 3, AN_HOUR_AGO_MS - 23 * 3_600_000


def test(lab):
    broker, stray = Tansu(lab, {"meters": PARTITIONS}), 20 if lab.control else 5000
    sources = [{"name": f"meter/{n}"} for n in range(40)]
    sources += [{"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)]
    total = {"name": "total", "kind": "total", "inputs": ["meter/0"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    producer = Producer({"bootstrap.servers": broker.address, "log_level": 0})

    def produce(meter: int, at_ms: int, partition: int) -> None:
        reading = json.dumps({"id": meter, "wh": 1, "at": at_ms}).encode()
        producer.produce("meters", reading, partition=partition, timestamp=at_ms + 5000)

    for n in range(stray):
        produce(1, AN_HOUR_AGO_MS + n, 0)
    for n in range(READINGS):
        produce(0, DAY_AGO_MS + n * 1000, n % PARTITIONS)
    producer.flush(30)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    cluster.connect("kafka", set_up + '[[in]]\ntopic = "meters"\nsource = "meter/{id}"\nvalue = "wh"\ntime = "at"\n')
    need(lambda: sum(cluster.offsets()) >= READINGS + stray, "the connector", 60)
    got = cluster.value("total")
    return verdict(got == READINGS, f"total = {READINGS}", f"total = {got}")


main(test)
