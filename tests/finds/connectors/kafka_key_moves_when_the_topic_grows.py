"""An output's topic gets more partitions. A signal's later records then go to another one, so a consumer that lags gets newer
waves first, and drops the older changes.

Needs only Python: the broker is small_kafka.py. With --control the topic stays as it is.
"""

import re

from lib import *
from small_kafka import Log, SmallKafka

NAMES = [f"m/{n}" for n in range(20)]
# What librdkafka's `murmur2` makes of those names, for two partitions.
FIRST = "10011010001110110011"


def test(lab: Lab) -> bool:
    broker, cluster = SmallKafka(lab, "out"), Cluster(lab, {"sources": [{"name": name} for name in NAMES]}, nodes=1)
    logs, places = broker.logs["out"], []
    logs.append(Log())

    def partitions(value: int) -> dict[str, int]:
        texts = [b"".join(batch for _, batch in log.batches) for log in logs]
        found = [(at, json.loads(it)) for at, text in enumerate(texts) for it in re.findall(rb'{"signal".*?}', text)]
        return {record["signal"]: at for at, record in found if record["value"] == value}

    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["m/*"]\ntopic = "out"\n'
    for value in (1, 2):
        connector = cluster.connect("kafka", set_up)
        cluster.write("gateway", value, [{"source": name, "value": value} for name in NAMES])
        need(lambda: len(partitions(value)) == len(NAMES), "the records")
        connector.stop()
        places.append("".join(str(partitions(value)[name]) for name in NAMES))
        logs += [] if lab.control else [Log()]
    return verdict(places == [FIRST] * 2, [FIRST] * 2, places)


main(test)
