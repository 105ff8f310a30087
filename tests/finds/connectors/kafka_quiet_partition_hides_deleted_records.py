"""The connector has followed a partition that had no record yet. While it is stopped, records come and expire. It
starts again without a word, since the offset that it left is 0, which means the oldest record.

Needs only Python: the broker is small_kafka.py. With --control the partition has had one record before, and the
connector stops and says so.
"""

from lib import *
from small_kafka import SmallKafka


def test(lab):
    broker = SmallKafka(lab, "meters")
    (log,) = broker.logs["meters"]
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    if lab.control:
        log.append([0])
    connector = cluster.connect("kafka", set_up).says("subscribed")
    time.sleep(3)
    connector.stop()
    log.append([1000] * 50)
    log.expire()
    log.append([1])
    connector.start()
    wait(lambda: not connector.runs(), 8)
    return verdict(
        not connector.runs(),
        "it stops and says that 50 unread records are gone",
        f"wh = {cluster.value('wh')} of 50001; {connector.last_words()}",
    )


main(test)
