#!/usr/bin/env python3
"""A gateway sends each of 100 meters' readings in a list of four, to two partitions in turn, each with its newest reading's time as timestamp.
Much later it corrects one reading (9000 to 1), in a list of one. That has the earlier timestamp, so the connector takes it for
the original: the reading waits for it, and undoes it.
With --produced each record is one reading with the time of its production, and only the correction has its reading's time.
Nothing orders the two values, so both must be listed, with a command that makes the total right.

Needs confluent-kafka and Tansu. With --control the correction's timestamp is the time of its production.
"""

# Also: --produced
from confluent_kafka import Producer
from lib import *

PRODUCED = "--produced" in sys.argv


def test(lab):
    broker = Tansu(lab, {"meters": 2})
    sources = [{"name": "m"}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(2)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nvalue = "wh"\ntime = "at"\n'
    set_up += 'key = "id"\n'
    producer, size = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 1 if PRODUCED else 4
    for n in range(100):
        body = [
            {"id": n, "wh": 1 if it else 9000, "at": AN_HOUR_AGO_MS + it * 1000}
            for it in range(n * size, n * size + size)
        ]
        producer.produce("meters", json.dumps(body).encode(), partition=n % 2, timestamp=body[-1]["at"] + 5 * PRODUCED)
    body = json.dumps([{"id": 0, "wh": 1, "at": AN_HOUR_AGO_MS}]).encode()
    producer.produce("meters", body, partition=1, timestamp=AN_HOUR_AGO_MS + 500_000 * lab.control)
    producer.flush(30)
    cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= 101, "the connector", 60)
    if cluster.disputed() != [1, 9000]:
        return verdict(False, "1 and 9000 are listed", cluster.set_aside("kafka"))
    cluster.settle(1)
    return verdict(cluster.value("total") == 100 * size, 100 * size, cluster.value("total"))


main(test)
