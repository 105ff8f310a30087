"""While the connector is stopped, compaction removes unread records behind the last one that it counted. The broker does not
describe the topic's configs, and the connector reads on without a word.
With --restored the broker does, but the policy is `delete` again.
A committed and an aborted transaction leave gaps beside it, which must stop nothing.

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
    if is_restored:
        log.append([0], 7)
        log.append([500] * 3, 8)
        log.end_transaction(7)
        log.end_transaction(8, commit=False)
    log.append([1000] * 50)
    if not lab.control:
        log.batches.pop()
    log.append([1])
    connector.start()
    need(lambda: not connector.runs() or cluster.value("wh") % 1000 == 2, "the last record")
    cause = "removed unread" if is_restored else "does not tell whether it is compacted"
    got = cluster.value("wh"), cause in connector.log()
    expected = (50_002, False) if lab.control else (1, True)
    return verdict(got == expected, expected, f"{got}; {connector.last_words()}")


main(test)
