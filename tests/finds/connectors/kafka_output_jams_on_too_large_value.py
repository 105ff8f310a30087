"""The topic's `max.message.bytes` is below the client library's limit, and one value is over it. That value is not set
aside. The connector ends on it at every start, and no later change of any signal gets out.

Needs only Python: the broker is small_kafka.py. With --control `[librdkafka]` repeats the topic's limit.
"""

from lib import *
from small_kafka import SmallKafka

GRAPH = {
    "sources": [{"name": "transformer/17", "merge": "sum_by_key"}, {"name": "grid/load"}],
    "reactors": [{"name": "grid/silent", "kind": "stale_keys", "inputs": ["transformer/17"], "params": {"ms": 500}}],
}


def test(lab):
    broker, cluster = SmallKafka(lab, "out"), Cluster(lab, GRAPH)
    (log,) = broker.logs["out"]
    log.bytes_max = 1024
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["grid/*"]\ntopic = "out"\n'
    connector = cluster.connect("kafka", set_up + '[librdkafka]\n"message.max.bytes" = "1024"\n' * lab.control)
    need(lambda: log.end == 2, "the snapshot")
    time.sleep(1)
    cluster.write("gateway", 1, [{"source": "transformer/17", "key": key, "value": 1} for key in range(100)])
    need(lambda: cluster.value("grid/silent")["count"] == 100, "the meters to fall silent")
    time.sleep(1)
    cluster.run("write", "grid/load", 4242)

    def is_out():
        return any(b'"value":4242' in batch for _, batch in log.batches)

    ends = []
    for _ in range(4):
        wait(lambda: is_out() or not connector.runs(), 10)
        if not connector.runs():
            ends.append(connector.last_words())
            connector.start()
    aside = len(cluster.set_aside("kafka"))
    return verdict(
        is_out() and aside > 0,
        "grid/load gets out, and the large value is set aside",
        f"out: {is_out()}, {aside} set aside, it ended {len(ends)} times: {ends[-1:]}",
    )


main(test)
