#!/usr/bin/env python3
"""As kafka_live_meters_hide_a_step, but two of three records are live meters', so most timestamps never step back.
With --produced the live records' timestamps are a little later than their readings' times.

Needs confluent-kafka and Tansu. With --control there are no live meters.
"""

# Also: --produced
from confluent_kafka import Producer
from lib import *

READINGS, IN_A_ROW, DELAY_MS = 15_000, 9000, 5 * ("--produced" in sys.argv)


def test(lab):
    broker = Tansu(lab, {"meters": 2})
    sources = [{"name": "m", "remember": 2000}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(2)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nkey = "id"\n'
    set_up += 'value = "wh"\ntime = "at"\n'
    producer, records = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 0

    def send(partition, meter, at, delay_ms):
        nonlocal records
        body = json.dumps({"id": meter, "wh": 1, "at": at}).encode()
        producer.produce("meters", body, partition=partition, timestamp=at + delay_ms)
        records += 1
        if records % 50_000 == 0:
            producer.flush(30)

    for n in range(9000, 3 * READINGS):
        partition = n // IN_A_ROW % 2
        for live in range(0 if lab.control else 2):
            send(partition, 100 + 2 * partition + live, AN_HOUR_AGO_MS + n, DELAY_MS)
        send(partition, n // READINGS, AN_HOUR_AGO_MS - (READINGS - n % READINGS) * 1000, 0)
    producer.flush(30)
    cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= records, "the connector", 120)
    return verdict(cluster.value("total") == records, records, cluster.value("total"))


main(test)
