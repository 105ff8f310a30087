"""While the connector is stopped, compaction removes unread records behind the last one that it counted. The broker does not
describe the topic's configs, and the connector reads on without a word.
With --restored the broker does, but the policy is `delete` again. That looks just like an aborted transaction, so it reads on, as the manual says.

Needs only Python: the broker is small_kafka.py. With --control no record is removed.
"""

# Also: --restored
from lib import *
from small_kafka import SmallKafka


def test(lab):
    broker = SmallKafka(lab, "meters")
    is_restored = "--restored" in sys.argv
    broker.policy = "delete" if is_restored else None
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
    got = cluster.value("wh"), "does not tell whether it is compacted" in connector.log()
    expected = (50_002, False) if lab.control else (2, False) if is_restored else (1, True)
    return verdict(got == expected, expected, f"{got}; {connector.last_words()}")


main(test)
