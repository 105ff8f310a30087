"""An edit gives the source of a running input a `per`. Records without a key must not count for meter 0.
With --events, it becomes a `sum` source, and each of 5,000 events of one time must count.

Needs confluent-kafka and Tansu. With --control the connector is restarted after the edit.
"""

# Also: --events
import json
import sys

from lib import AN_HOUR_AGO_MS, Cluster, Tansu, main, need, verdict


def graph(**fields):
    sources = [{"name": "volume", **fields}, {"name": "kafka/k/t/0"}, {"name": "other", "per": "meter"}]
    return {"keys": {"meter": {"expected": 100, "retain_days": 40}}, "sources": sources}


def test(lab):
    events = "--events" in sys.argv
    cluster, broker, count = Cluster(lab, graph()), Tansu(lab, {"t": 1}), 5000 if events else 1
    route = '[[in]]\ntopic = "t"\nsource = "volume"\nvalue = "v"\ntime = "at"\n'
    connector = cluster.connect("kafka", f'name = "k"\nserver = "{broker.address}"\n{route}').says("subscribed")
    cluster.apply(graph(merge="sum") if events else graph(per="meter"))
    if lab.control:
        connector.stop()
        connector.start()
    broker.publish("t", [json.dumps({"v": 1, "at": AN_HOUR_AGO_MS})] * count, **{"linger.ms": 500})
    need(lambda: cluster.offsets() == [count] or not connector.runs(), "the records")
    print("set aside:", len(cluster.set_aside("kafka")), "| last words:", connector.last_words())
    expected, got = count if events else {"keys": {}}, cluster.value("volume")
    return verdict(got == expected, expected, got)


main(test)
