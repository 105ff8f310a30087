"""The broker is restored from a backup while the connector is stopped. New records take offsets that the connector has
passed, and are never counted.

Needs confluent-kafka and Tansu. It passes if all records count, or if the connector refuses to go on.
With --control the broker is only restarted.
"""

from lib import *


def test(lab):
    broker = Tansu(lab, {"meters": 1})
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    broker.publish("meters", [1] * 100)
    broker.process.stop()
    shutil.copytree(lab.folder / "tansu", lab.folder / "backup")
    broker.start()
    broker.publish("meters", [1] * 20)
    connector = cluster.connect("kafka", set_up)
    need(lambda: cluster.value("wh") == 120, "the first records")
    connector.stop()
    broker.process.stop()
    if not lab.control:
        shutil.rmtree(lab.folder / "tansu")
        shutil.copytree(lab.folder / "backup", lab.folder / "tansu")
    broker.start()
    broker.publish("meters", [1000] * 30)
    connector.start()
    wait(lambda: cluster.value("wh") == 30_120 or not connector.runs(), 10)
    got = cluster.value("wh")
    return verdict(
        got == 30_120 or (got == 120 and not connector.runs()),
        "wh = 30120, or 120 and a connector that refuses",
        f"wh = {got}, it runs: {connector.runs()}, set aside: {len(cluster.set_aside('kafka'))}",
    )


main(test)
