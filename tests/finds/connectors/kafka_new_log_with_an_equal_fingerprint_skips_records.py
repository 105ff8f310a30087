"""A topic is made again while the connector is stopped. The new record at its position has the old one's fingerprint,
as one in 10,000 has. The connector skips it without a word.

Needs only Python: the broker is small_kafka.py. With --control that record has the next value, and the connector stops.
"""

from unittest import mock

from lib import *
from small_kafka import Log, SmallKafka

# Each is a value and its time in seconds. A search found the second.
OLD, NEW = (1, 1767225600), (2268, 1767229200)


def log_of(value: int, at_s: int) -> Log:
    with mock.patch("small_kafka.time", time=lambda: at_s):
        (log := Log()).append([value])
    return log


def test(lab):
    broker = SmallKafka(lab, "meters")
    broker.logs["meters"] = [log_of(*OLD)]
    sources = [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]
    cluster = Cluster(lab, {"sources": sources}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    connector = cluster.connect("kafka", set_up)
    need(lambda: cluster.value("wh") == 1, "the first record")
    connector.stop()
    broker.logs["meters"] = [log := log_of(NEW[0] + lab.control, NEW[1])]
    log.append([1])
    connector.start()
    need(lambda: not connector.runs() or cluster.value("wh") > 1, "the last record")
    return verdict(not connector.runs(), "it stops", f"wh = {cluster.value('wh')}; {connector.last_words()}")


main(test)
