"""A sensor's dated readings go to a topic in order of time, without a key, and so to all of its partitions in turn. The
connector works off a backlog one partition after the other. The source then has forgotten the times of the later
partitions, and sets their readings aside. Their offsets are saved all the same.

Needs confluent-kafka and Tansu. All settings are the defaults; 40 sources make `remember` 4,000.
With --control the connector runs while the readings come.
"""

from confluent_kafka import Producer
from lib import *

READINGS, PARTITIONS = 21_600, 3  # six hours of one a second


def test(lab):
    broker = Tansu(lab, {"meters": PARTITIONS})
    sources = [{"name": f"meter/{n}"} for n in range(40)] + [
        {"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)
    ]
    cluster = Cluster(
        lab, {"sources": sources, "reactors": [{"name": "total", "kind": "total", "inputs": ["meter/0"]}]}
    )
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    set_up += '[[in]]\ntopic = "meters"\nsource = "meter/{id}"\nvalue = "wh"\ntime = "at"\n'
    connector = cluster.connect("kafka", set_up).says("subscribed")
    if not lab.control:
        connector.stop()

    def is_read(count):
        return sum(cluster.offsets()) >= count

    producer = Producer({"bootstrap.servers": broker.address, "log_level": 0})
    for n in range(READINGS):
        reading = {"id": 0, "wh": 1, "at": AN_HOUR_AGO_MS - (READINGS - n) * 1000}
        producer.produce("meters", json.dumps(reading).encode(), partition=n % PARTITIONS)
        if n % 1200 == 1199:
            producer.flush(30)
            need(lambda: not lab.control or is_read(n + 1), "the connector")
    if not lab.control:
        connector.start()
    need(lambda: is_read(READINGS), "the connector", 60)
    listed = subprocess.run(
        [lab.wavefront, "set-aside", "--dir", cluster.folder], capture_output=True, text=True
    ).stdout
    got = cluster.value("total")
    return verdict(got == READINGS, f"total = {READINGS}", f"total = {got}; {listed.splitlines()[:2]}")


main(test)
