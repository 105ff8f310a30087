"""A topic is deleted and made again while the connector is stopped. Its first records are never counted.

Needs confluent-kafka and Tansu. The connector is started again whenever it ends, as the manual asks. It refuses for as
long as the new topic is shorter than the saved offset, and then goes on in the middle of it without a word.
It passes if all records count, or if the connector keeps refusing. With --control the topic is left alone.
"""

from lib import *


def test(lab):
    broker = Tansu(lab, {"meters": 1})
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    connector = cluster.connect("kafka", set_up).says("subscribed")
    broker.publish("meters", [1] * 100)
    need(lambda: cluster.value("wh") == 100, "the first records")
    connector.stop()
    if not lab.control:
        broker.make_again("meters")
    for _ in range(3):
        broker.publish("meters", [1000] * 40)
        if not connector.runs():
            connector.start()
        wait(lambda: not connector.runs(), 3)
        print("it runs" if connector.runs() else f"it ended: {connector.last_words()}")
    wait(lambda: cluster.value("wh") == 120_100, 5)
    got = cluster.value("wh")
    return verdict(
        got == 120_100 or (got == 100 and not connector.runs()),
        "wh = 120100, or 100 and a connector that refuses",
        f"wh = {got}, it runs: {connector.runs()}, set aside: {len(cluster.set_aside('kafka'))}",
    )


main(test)
