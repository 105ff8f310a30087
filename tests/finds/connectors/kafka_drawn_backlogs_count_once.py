"""Backlogs are drawn from a seed: meters upload one after another, in lists, to any partition and with any timestamps. Each record
has readings and an undated event. Live meters send meanwhile.
The connector is killed again and again before a backlog is done. All must count once.

Needs confluent-kafka and Tansu. Usage: SCRIPT PROGRAM [SEED]. With --control the records are in order of time.
"""

import random

from confluent_kafka import Producer
from lib import *

PARTITIONS, METERS, SECONDS, SIZES = 3, 5, 30_000, [10, 100, 500]


def test(lab: Lab) -> bool:
    seed = next((int(word) for word in sys.argv[2:] if word.isdigit()), 1)
    # The number of kills depends on timing, and must not change the backlogs.
    draw, pauses = random.Random(seed), random.Random(seed)
    sources = [{"name": "m", "merge": "sum_by_key", "remember": 1000}, {"name": "events", "merge": "sum"}]
    sources += [{"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)]
    graph = {"sources": sources, "reactors": [{"name": "total", "kind": "total", "inputs": ["m"]}]}
    broker, cluster = Tansu(lab, {"meters": PARTITIONS}), Cluster(lab, graph, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "events"\nvalue = "n"\n'
    set_up += '[[in]]\ntopic = "meters"\nsource = "m"\neach = "all"\nkey = "id"\ntime = "0"\nvalue = "1"\n'
    producer, expected = Producer({"bootstrap.servers": broker.address, "log_level": 0}), {"total": 0, "events": 0}
    records = kills = 0

    def send(meter: int, times: list[int], partition: int, skew_ms: int) -> None:
        nonlocal records
        readings = [[at_ms, draw.randint(1, 99)] for at_ms in times]
        body = json.dumps({"id": meter, "n": (records := records + 1), "all": readings})
        producer.produce("meters", body.encode(), partition=partition, timestamp=times[-1] + skew_ms)
        expected["total"] += sum(value for _, value in readings)
        expected["events"] += records

    for backlog, size in enumerate(SIZES):
        start_ms = AN_HOUR_AGO_MS - (len(SIZES) - backlog) * SECONDS * 1000
        lists = [(meter, first) for meter in range(METERS) for first in range(0, SECONDS, size)]
        partition = skew_ms = 0
        for meter, first in sorted(lists, key=lambda it: it[lab.control]):
            if draw.random() < size / 5000 and not lab.control:
                partition, skew_ms = draw.randrange(PARTITIONS), draw.choice([0, draw.randint(-(10**7), 10**7)])
            send(meter, [start_ms + second * 1000 for second in range(first, first + size)], partition, skew_ms)
            for _ in range(0 if lab.control else draw.randrange(1 + 2 * backlog)):
                send(METERS + partition, [AN_HOUR_AGO_MS + records], partition, 0)
        if producer.flush(60):
            raise CannotRun("cannot produce")
        while sum(cluster.offsets()) < records:
            before, connector = cluster.read("*"), cluster.connect("kafka", set_up)
            need(lambda: cluster.read("*") != before or sum(cluster.offsets()) == records, "a batch", 60)
            time.sleep(pauses.uniform(0, 0.02))
            connector.stop()
            kills += 1
    got = cluster.read("total,events")
    return verdict(got == expected, expected, f"{got} after {kills} kills")


main(test)
