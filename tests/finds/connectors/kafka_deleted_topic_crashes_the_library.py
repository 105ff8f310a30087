"""A topic is deleted under a running connector, which dies of a signal inside librdkafka.
It must end with the cause, lose nothing, and name the cause again at its next start.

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
    has_ended = wait(lambda: not connector.runs(), 30) and (lab.control or connector.child.poll() == 1)
    print("it ended with", connector.child.poll(), connector.last_words())
    connector.stop()
    connector.start()
    wait(lambda: not connector.runs(), 30)
    got = has_ended, connector.child.poll(), "cannot use the topic" in connector.last_words(), cluster.value("wh")
    return verdict(got == (True, 1, True, 1), "it ends twice with 1 and the cause", got)


main(test)
