"""One bit of a stored batch flips after the producer has made its checksum. The connector must stop, and count none of it.

Needs only Python: the broker is small_kafka.py. With --control no bit flips.
"""

from lib import *
from small_kafka import SmallKafka


def test(lab: Lab) -> int:
    broker = SmallKafka(lab, "meters")
    (log,) = broker.logs["meters"]
    log.append([1000] * 3)
    if not lab.control:
        log.batches = [(end, batch.replace(b"1000", b"9000", 1)) for end, batch in log.batches]
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    connector = cluster.connect("kafka", set_up)
    need(lambda: cluster.value("wh") or not connector.runs(), "an outcome")
    got, expected = (cluster.value("wh"), connector.runs()), (3000, True) if lab.control else (0, False)
    return verdict(got == expected, expected, f"{got}; {connector.last_words()}")


main(test)
