"""One producer whose clock is a day ahead puts 20 records into a topic. The connector later works off a backlog: it reads
nothing more of their partition until all others are done, and the source has by then forgotten those times.

So other producers' readings, with right times, are set aside. Read live, all count. Needs confluent-kafka and Tansu, and the
lib.py of tests/finds/connectors. All settings are the defaults. With --control the connector runs while the records come.
"""

from confluent_kafka import Producer
from lib import *

READINGS, PARTITIONS, STRAY = 21_600, 3, 20


def test(lab):
    broker = Tansu(lab, {"meters": PARTITIONS})
    sources = [{"name": f"meter/{n}"} for n in range(40)]
    sources += [{"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)]
    cluster = Cluster(
        lab, {"sources": sources, "reactors": [{"name": "total", "kind": "total", "inputs": ["meter/0"]}]}
    )
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    set_up += '[[in]]\ntopic = "meters"\nsource = "meter/{id}"\nvalue = "wh"\ntime = "at"\n'
    connector = cluster.connect("kafka", set_up).says("subscribed")
    if not lab.control:
        connector.stop()

    def is_read(count):
        return sum(cluster.offsets()) >= count + STRAY

    producer = Producer({"bootstrap.servers": broker.address, "log_level": 0})
    for n in range(STRAY):
        reading = json.dumps({"id": 1, "wh": 1, "at": AN_HOUR_AGO_MS + n}).encode()
        producer.produce("meters", reading, partition=0, timestamp=int(time.time() + 86400) * 1000)
    producer.flush(30)
    for n in range(READINGS):
        reading = {"id": 0, "wh": 1, "at": AN_HOUR_AGO_MS - (READINGS - n) * 1000}
        producer.produce("meters", json.dumps(reading).encode(), partition=n % PARTITIONS)
        if n % 1200 == 1199:
            producer.flush(30)
            need(lambda: not lab.control or is_read(n + 1), "the connector")
    if not lab.control:
        connector.start()
    need(lambda: is_read(READINGS), "the connector", 60)
    got = cluster.value("total")
    return verdict(got == READINGS, f"total = {READINGS}", f"total = {got}")


main(test)
