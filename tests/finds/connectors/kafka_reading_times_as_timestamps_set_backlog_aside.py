"""A gateway uploads one meter's six hours after another's, without a key, and gives each record its reading's time as
timestamp (`time = "$timestamp"`). Each meter's readings are produced in order of time. Read as a backlog, part is set aside as forgotten.

Needs confluent-kafka and Tansu. 40 sources make `remember` 4,000.
--control has the connector run while the records come. With --sticky, 700 records in a row go to one partition.
"""

# Also: --sticky
from confluent_kafka import Producer
from lib import *

METERS, READINGS, PARTITIONS = 3, 21_600, 3
IN_A_ROW = 700 if "--sticky" in sys.argv else 1


def test(lab):
    broker, meters = Tansu(lab, {"meters": PARTITIONS}), [f"meter/{n}" for n in range(40)]
    sources = [{"name": name} for name in meters + [f"kafka/grid/meters/{n}" for n in range(PARTITIONS)]]
    cluster = Cluster(lab, {"sources": sources, "reactors": [{"name": "total", "kind": "total", "inputs": meters}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    set_up += '[[in]]\ntopic = "meters"\nsource = "meter/{id}"\nvalue = "wh"\ntime = "$timestamp"\n'
    connector = cluster.connect("kafka", set_up).says("subscribed")
    if not lab.control:
        connector.stop()
    producer, count = Producer({"bootstrap.servers": broker.address, "log_level": 0}), 0
    for meter in range(METERS):
        for n in range(READINGS):
            at, body = AN_HOUR_AGO_MS - (READINGS - n) * 1000, json.dumps({"id": meter, "wh": 1})
            producer.produce("meters", body.encode(), partition=count // IN_A_ROW % PARTITIONS, timestamp=at)
            count += 1
            if count % 1200 == 0:
                producer.flush(30)
                need(lambda: not lab.control or sum(cluster.offsets()) >= count, "the connector")
    if not lab.control:
        connector.start()
    need(lambda: sum(cluster.offsets()) >= count, "the connector", 60)
    listed = subprocess.run([lab.wavefront, "set-aside", "--dir", cluster.folder], capture_output=True, text=True)
    got = cluster.value("total")
    return verdict(got == count, f"total = {count}", f"total = {got}; {listed.stdout.splitlines()[:2]}")


main(test)
