#!/usr/bin/env python3
"""As kafka_long_runs_set_backlog_aside --unseen, but other meters send live meanwhile:
one record in 25 has a present time. So no 32 records in a row lie behind.
With --lists there are no live meters, the backlog is whole, and each record is a list of 500 readings.

Needs confluent-kafka and Tansu. With --control there are no live meters, or with --lists the connector reads live.
"""

# Also: --lists
from confluent_kafka import Producer
from lib import *

READINGS, IN_A_ROW, LISTS = 15_000, 9000, "--lists" in sys.argv


def test(lab):
    broker = Tansu(lab, {"meters": 2})
    sources = [{"name": "m", "remember": 2000}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(2)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nkey = "id"\n'
    set_up += 'value = "wh"\ntime = "at"\n'
    producer, records, readings, held = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 0, 0, []

    def send(n, body, at):
        nonlocal records, readings
        producer.produce("meters", json.dumps(body).encode(), partition=n // IN_A_ROW % 2, timestamp=at)
        records, readings = records + 1, readings + (len(body) if LISTS else 1)
        if LISTS and lab.control:
            producer.flush(30)
            need(lambda: sum(cluster.offsets()) >= records, "the connector")

    if LISTS and lab.control:
        cluster.connect("kafka", set_up).says("subscribed")
    for n in range(0 if LISTS else 9000, 3 * READINGS):
        at = AN_HOUR_AGO_MS - (READINGS - n % READINGS) * 1000
        body = {"id": n // READINGS, "wh": 1, "at": at}
        if LISTS:
            held.append(body | {"note": "x" * 200})
            if len(held) == 500:
                send(n, held, at)
                held = []
            continue
        send(n, body, at)
        if n % 24 == 0 and not lab.control:
            send(n, {"id": 100 + n // 24 % 50, "wh": 1, "at": AN_HOUR_AGO_MS + n}, AN_HOUR_AGO_MS + n)
    producer.flush(30)
    if not (LISTS and lab.control):
        cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= records, "the connector", 60)
    return verdict(cluster.value("total") == readings, readings, cluster.value("total"))


main(test)
