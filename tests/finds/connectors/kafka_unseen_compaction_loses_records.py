"""While the connector is stopped, compaction removes unread records behind the last one that it counted. The broker does not
describe the topic's configs, and the connector reads on without a word.

Needs only Python: the broker is small_kafka.py. With --control no record is removed.
"""

from lib import *
from small_kafka import SmallKafka


def test(lab):
    broker = SmallKafka(lab, "meters")
    (log,) = broker.logs["meters"]
    sources = [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]
    cluster = Cluster(lab, {"sources": sources}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    log.append([1])
    connector = cluster.connect("kafka", set_up)
    need(lambda: cluster.value("wh") == 1, "the first record")
    connector.stop()
    log.append([1000] * 50)
    if not lab.control:
        log.batches.pop()
    log.append([1])
    connector.start()
    need(lambda: not connector.runs() or cluster.value("wh") % 1000 == 2, "the last record")
    got = cluster.value("wh")
    return verdict(not connector.runs() or got == 50_002, "50002, or it stops", f"{got}; {connector.last_words()}")


main(test)
