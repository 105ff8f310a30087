#!/usr/bin/env python3
"""All timestamps are the times of production. A meter's readings go to one partition as they are taken. Later, a correction
of one goes to another, and then some late readings. If these held up the first partition, the
correction would come before its reading and be undone.
With --level the later record is an undated level, which an earlier one would replace.
With --stamped there is one late reading, far behind the correction, and its timestamp is its own time. --stamped-level is both.
Nothing orders the two values, so both must be listed, with a command that makes the total right.

Needs confluent-kafka and Tansu. With --control there are no late readings.
"""

# Also: --level
# Also: --stamped
# Also: --stamped-level
from confluent_kafka import Producer
from lib import *

LEVEL, STAMPED = (flag in sys.argv or "--stamped-level" in sys.argv for flag in ("--level", "--stamped"))


def test(lab):
    broker = Tansu(lab, {"meters": 2})
    sources = [{"name": "m"}, {"name": "level"}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(2)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nvalue = "wh"\ntime = "at"\n'
    set_up += '[[in]]\ntopic = "meters"\nsource = "level"\nvalue = "level"\n'
    producer, records = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 0

    def send(partition, second, wh, produced=None):
        nonlocal records
        body = json.dumps({"wh": wh, "at": AN_HOUR_AGO_MS + second * 1000, "level": records}).encode()
        producer.produce("meters", body, partition=partition, timestamp=AN_HOUR_AGO_MS + (produced or records) * 1000)
        records += 1

    for second in range(10):
        send(0, second, 9000 if second == 0 and not LEVEL else 1)
    send(1, 0, 1)
    if STAMPED:
        for second in range(20):
            send(1, 20 + second, 0)
    for second in range(-100, -100 if lab.control else -99 if STAMPED else -80):
        send(1, second, 0, second if STAMPED else None)
    producer.flush(30)
    cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= records, "the connector", 60)
    if not LEVEL and cluster.disputed() != [1, 9000]:
        return verdict(False, "1 and 9000 are listed", cluster.set_aside("kafka"))
    if not LEVEL:
        cluster.settle(1)
    seen = [cluster.value("total"), cluster.value("level")]
    return verdict(seen[LEVEL] == [10, records - 1][LEVEL], [10, records - 1], seen)


main(test)
