"""A gateway uploads one meter's readings after another's, with their times as timestamps, and 9,000 records in a row go
to one partition. Read as a backlog, a meter's later readings pass its earlier ones, which are then set aside as forgotten.

Needs confluent-kafka and Tansu. With --control, 700 records in a row go to one partition.
"""

from confluent_kafka import Producer
from lib import *

READINGS, PARTITIONS = 15_000, 2


def test(lab):
    broker, in_a_row = Tansu(lab, {"meters": PARTITIONS}), 700 if lab.control else 9000
    sources = [{"name": "m", "remember": 2000}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    set_up += '[[in]]\ntopic = "meters"\nsource = "m"\nkey = "id"\nvalue = "wh"\ntime = "$timestamp"\n'
    producer, count = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 3 * READINGS
    for n in range(count):
        at, body = AN_HOUR_AGO_MS - (READINGS - n % READINGS) * 1000, json.dumps({"id": n // READINGS, "wh": 1})
        producer.produce("meters", body.encode(), partition=n // in_a_row % PARTITIONS, timestamp=at)
    producer.flush(30)
    cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= count, "the connector", 120)
    return verdict(cluster.value("total") == count, count, cluster.value("total"))


main(test)
