"""Two undated values of one source wait in two partitions. The producer of the older had a clock that was an hour ahead.
The newer must stand.

Needs only Python: the broker is small_kafka.py. With --control that clock was an hour behind.
"""

from unittest.mock import patch

from lib import *
from small_kafka import Log, SmallKafka


def test(lab: Lab) -> bool:
    broker = SmallKafka(lab, "t")
    logs = broker.logs["t"] = [Log(), Log()]
    with patch("time.time", return_value=time.time() + (-3600 if lab.control else 3600)):
        logs[0].append([1])
    logs[1].append([2])
    cluster = Cluster(lab, {"sources": [{"name": it} for it in ("level", "kafka/k/t/0", "kafka/k/t/1")]}, nodes=1)
    cluster.connect("kafka", f'name = "k"\nserver = "{broker.address}"\n[[in]]\ntopic = "t"\nsource = "level"\n')
    need(lambda: cluster.offsets() == [1, 1], "the records")
    return verdict(cluster.value("level") == 2, 2, cluster.value("level"))


main(test)
