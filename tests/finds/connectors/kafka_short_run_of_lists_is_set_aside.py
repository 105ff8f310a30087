#!/usr/bin/env python3
"""Two meters upload 15,000 readings each, one after the other, in lists of 500, while the connector is away. Timestamps are the readings'
times, and there are no live records. The timestamps step back within the first 256 KB of a partition, so no step is found,
and readings are set aside as forgotten. The source remembers 4,000, as Halvard's do.
With --late one meter's lists are all in order, and go to two partitions in turn. One single record of another meter is a day late.

Needs confluent-kafka and Tansu. With --control the connector reads live, or with --late no record is late.
"""

# Also: --late
from confluent_kafka import Producer
from lib import *

LATE = "--late" in sys.argv


def test(lab):
    broker = Tansu(lab, {"meters": 3})
    sources = [{"name": "m", "remember": 4000}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(3)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nkey = "id"\n'
    set_up += 'value = "wh"\ntime = "at"\n'
    producer, records, readings = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 0, 0
    is_live = lab.control and not LATE

    def send(partition, meter, seconds):
        nonlocal records, readings
        body = [{"id": meter, "wh": 1, "at": AN_HOUR_AGO_MS - (100_000 - it) * 1000} for it in seconds]
        producer.produce("meters", json.dumps(body).encode(), partition=partition, timestamp=body[-1]["at"])
        records, readings = records + 1, readings + len(body)
        if is_live:
            producer.flush(30)
            need(lambda: sum(cluster.offsets()) >= records, "the connector")

    if is_live:
        cluster.connect("kafka", set_up).says("subscribed")
    for n in range(200 if LATE else 60):
        if LATE:
            send(n % 2, 0, range(n * 500, n * 500 + 500))
            if n == 28 and not lab.control:
                send(0, 1, [-86_400])
        else:
            send(n // 20, n // 30, range(n % 30 * 500, n % 30 * 500 + 500))
    producer.flush(30)
    if not is_live:
        cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= records, "the connector", 60)
    print(cluster.run("set-aside").splitlines()[0])
    return verdict(cluster.value("total") == readings, readings, cluster.value("total"))


main(test)
