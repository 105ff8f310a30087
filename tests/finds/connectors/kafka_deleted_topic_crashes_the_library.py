"""A topic is deleted under a running connector, which dies of a signal inside librdkafka and names no cause.

Needs confluent-kafka and Tansu. With --control the connector is stopped first, and started afterwards.
"""

from lib import *


def test(lab):
    broker = Tansu(lab, {"meters": 1})
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    connector = cluster.connect("kafka", set_up)
    broker.publish("meters", [1])
    need(lambda: cluster.value("wh") == 1, "the record")
    if lab.control:
        connector.stop()
    broker.ask("topic", "delete", "meters")
    if lab.control:
        connector.start()
    wait(lambda: not connector.runs(), 30)
    got = connector.child.poll(), connector.last_words()
    return verdict(got[0] == 1 and "cannot use the topic" in got[1], "it ends with 1 and the cause", got)


main(test)
