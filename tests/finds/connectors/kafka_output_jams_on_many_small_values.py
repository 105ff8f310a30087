"""Each value fits the topic's `max.message.bytes`, but a batch of them does not. None may be set aside or overtaken.

Needs only Python: the broker is small_kafka.py. With --control the topic has the usual limit.
"""

import re

from lib import *
from small_kafka import SmallKafka

NAMES = [f"m/{n}" for n in range(200)]


def test(lab):
    broker, cluster = SmallKafka(lab, "out"), Cluster(lab, {"sources": [{"name": name} for name in NAMES]})
    (log,) = broker.logs["out"]
    log.bytes_max = log.bytes_max if lab.control else 1024
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["m/*"]\ntopic = "out"\n'
    connector = cluster.connect("kafka", set_up)
    wait(lambda: log.end or not connector.runs(), 60)
    for seq in (1, 2):
        cluster.write("gateway", seq, [{"source": name, "value": seq} for name in NAMES])

    def whole():
        kept = {name: [] for name in NAMES}
        for text in re.findall(rb'{"signal".*?}', b"".join(batch for _, batch in log.batches)):
            record = json.loads(text)
            if all(record["wave"] > wave for wave, _ in kept[record["signal"]]):
                kept[record["signal"]].append((record["wave"], record["value"]))
        return sum([value for _, value in changes] == [0, 1, 2] for changes in kept.values())

    wait(lambda: whole() == len(NAMES) or not connector.runs(), 60)
    got = whole(), len(cluster.set_aside("kafka"))
    return verdict(got == (200, 0), "200 whole signals, 0 set aside", f"{got}; {connector.last_words()}")


main(test)
