"""A producer's last transaction is aborted, and the connector's position loses its fingerprint. A topic that is made again
after that goes unnoticed: the connector reads on in the middle of it, and its first records never count.

Needs small_kafka.py and the lib.py of tests/finds/connectors. It passes if all records count, or if the connector refuses.
With --control the last transaction is committed.
"""

from lib import *
from small_kafka import Log, SmallKafka


def test(lab):
    broker = SmallKafka(lab, "meters")
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    log = broker.logs["meters"][0]
    log.append([1] * 100, producer=7), log.end_transaction(7)
    log.append([0], producer=7), log.end_transaction(7, commit=lab.control)
    connector = cluster.connect("kafka", set_up).says("subscribed")
    need(lambda: cluster.offsets() == [log.end], "the first records")
    connector.stop()
    log = broker.logs["meters"][0] = Log()
    log.append([1000] * 120)
    connector.start()
    wait(lambda: not connector.runs() or cluster.value("wh") == 120_100, 6)
    got = cluster.value("wh")
    return verdict(
        got == 120_100 or (got == 100 and not connector.runs()),
        "wh = 120100, or 100 and a connector that refuses",
        f"wh = {got}, it runs: {connector.runs()}",
    )


main(test)
