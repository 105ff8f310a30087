"""Two Kafka connectors with one `name` have only an [out]. The older does not stop, and every record is written twice.

Needs confluent-kafka and Tansu. With --control the older is stopped by hand.
"""

from lib import *


def test(lab):
    broker, cluster = Tansu(lab, {"out": 1}), Cluster(lab, {"sources": [{"name": "load"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["load"]\ntopic = "out"\n'
    older = cluster.connect("kafka", set_up).says("connected")
    time.sleep(2)
    cluster.connect("kafka", set_up).says("connected")
    if lab.control:
        older.stop()
    for value in range(1, 9):
        time.sleep(1)
        cluster.run("write", "load", value)
    time.sleep(1)
    values = [json.loads(record)["value"] for record in records(broker.address, "out")]
    return verdict(
        not older.runs() and values.count(8) == 1,
        "the older has stopped, and 8 comes once",
        f"it runs: {older.runs()}, and the topic has {values}",
    )


main(test)
