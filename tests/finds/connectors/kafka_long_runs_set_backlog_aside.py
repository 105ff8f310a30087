"""A gateway uploads one meter's readings after another's, with their times as timestamps, and 9,000 records in a row go
to one partition. Read as a backlog, a meter's later readings pass its earlier ones, which are then set aside as forgotten.

Needs confluent-kafka and Tansu. With --control, 700 records in a row go to one partition.
With --few only five readings are left behind. With --shifted the timestamps lie a second after the readings' times.
With --unseen the backlog begins within the first meter, so that no timestamp steps back before the harm is done.
"""

# Also: --few
# Also: --shifted
# Also: --unseen
from confluent_kafka import Producer
from lib import *

READINGS, PARTITIONS = 15_000, 2
IN_A_ROW, SHIFT_MS = 7503 if "--few" in sys.argv else 9000, 1000 * ("--shifted" in sys.argv)
RECORDS = range(9000 if "--unseen" in sys.argv else 0, 3 * READINGS)


def test(lab):
    broker, in_a_row = Tansu(lab, {"meters": PARTITIONS}), 700 if lab.control else IN_A_ROW
    sources = [{"name": "m", "remember": 2000}] + [{"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)]
    total = {"name": "total", "kind": "total", "inputs": ["m"]}
    cluster = Cluster(lab, {"sources": sources, "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "m"\nkey = "id"\n'
    set_up += f'value = "wh"\ntime = "{"at" if SHIFT_MS else "$timestamp"}"\n'
    producer, count = Producer({"bootstrap.servers": broker.address, "log_level": 0}), len(RECORDS)
    for n in RECORDS:
        at = AN_HOUR_AGO_MS - (READINGS - n % READINGS) * 1000
        body = json.dumps({"id": n // READINGS, "wh": 1} | ({"at": at} if SHIFT_MS else {}))
        producer.produce("meters", body.encode(), partition=n // in_a_row % PARTITIONS, timestamp=at + SHIFT_MS)
    producer.flush(30)
    cluster.connect("kafka", set_up)
    need(lambda: sum(cluster.offsets()) >= count, "the connector", 120)
    return verdict(cluster.value("total") == count, count, cluster.value("total"))


main(test)
