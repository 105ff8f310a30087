#!/usr/bin/env python3
"""10,000 meters each send a reading to one partition. Later a correction of one (9000 to 1) goes to another, with a later timestamp.
3,000 records after it comes one late reading of another meter, whose timestamp is its own time. That one record makes the connector
go by readings. The corrected reading is beyond the window, so its correction does not wait for it, and is undone.
With --level nothing is corrected, and there are 100 meters. Each record also has an undated level, which ends on an old value.
The [[in]] has the timestamp as its `revision`, as the manual asks for corrections in a topic without keys.

Needs confluent-kafka and Tansu. With --control there is no late reading.
"""

# Also: --level
from confluent_kafka import Producer
from lib import *

LEVEL = "--level" in sys.argv
METERS, AFTER = 100 if LEVEL else 10_000, 3000


def test(lab):
    broker = Tansu(lab, {"meters": 2})
    sources = [{"name": "m"}, {"name": "level"}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(2)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nkey = "id"\n'
    set_up += 'value = "wh"\ntime = "at"\nrevision = "$timestamp"\n'
    set_up += LEVEL * '[[in]]\ntopic = "meters"\nsource = "level"\nvalue = "level"\n'
    producer, records = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 0

    def send(partition, meter, wh, ms, stamp=None):
        nonlocal records
        body = json.dumps({"id": meter, "wh": wh, "at": AN_HOUR_AGO_MS + ms, "level": records}).encode()
        producer.produce("meters", body, partition=partition, timestamp=AN_HOUR_AGO_MS + (stamp or ms))
        records += 1

    for meter in range(METERS):
        send(0, meter, 9000 if meter == 9000 else 1, meter)
    if not LEVEL:
        send(1, 9000, 1, 9000, 60_000)
    for n in range(AFTER):
        send(1, METERS + n, 0, 61_000 + n)
    if not lab.control:
        send(1, 0, 0, -900_000)
    producer.flush(30)
    cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= records, "the connector", 90)
    expected, got = (records - 1, cluster.value("level")) if LEVEL else (METERS, cluster.value("total"))
    return verdict(expected == got, expected, got)


main(test)
