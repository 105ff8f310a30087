"""A live meter sends local times each 15 min by Kafka. Once, a day before the clocks go back, its time is 30 min ahead.
--control: never ahead."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

from confluent_kafka import Producer
from lib import *


def test(lab):
    graph = {
        "sources": [{"name": "wh"}, {"name": "kafka/k/t/0"}],
        "reactors": [{"name": "used", "kind": "total", "inputs": ["wh"]}],
    }
    cluster, broker = Cluster(lab, graph, nodes=1), Tansu(lab, {"t": 1})
    change, producer = (
        int(datetime(2026, 10, 25, 1, tzinfo=UTC).timestamp()),
        Producer({"bootstrap.servers": broker.address, "log_level": 0}),
    )
    times = range(change - 24 * 3600, change + 3 * 3600, 900)
    for i, at in enumerate(times):
        shown = datetime.fromtimestamp(at + (1801 if i == 3 and not lab.control else 0), ZoneInfo("Europe/Oslo"))
        producer.produce(
            "t", json.dumps({"v": 1, "at": f"{shown:%Y-%m-%dT%H:%M:%S}"}), partition=0, timestamp=at * 1000 + 500
        )
        producer.flush(20)
    cluster.connect(
        "kafka",
        f'name="k"\nserver="{broker.address}"\n[[in]]\ntopic="t"\nsource="wh"\nvalue="v"\ntime="at"\ntime_zone="Europe/Oslo"\n',
    ).says("subscribed")
    need(lambda: cluster.offsets() == [len(times)], "the records")
    print([(e["payload"], e["causes"]) for e in cluster.set_aside("kafka")][:1])
    return verdict(cluster.value("used") == len(times), len(times), cluster.value("used"))


main(test)
