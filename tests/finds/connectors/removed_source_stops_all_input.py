"""An edit removes the one source of an [[in]]. The connector ends at its next message, and cannot start again, so the
readings of all other sources stop too.

Needs paho-mqtt and mosquitto; with --kafka, confluent-kafka and Tansu. With --control the source stays.
"""

# Also: --kafka
from lib import *


def test(lab):
    protocol = "kafka" if "--kafka" in sys.argv else "mqtt"
    offsets = [{"name": "kafka/grid/meters/0"}, {"name": "kafka/grid/weather/0"}]
    cluster = Cluster(lab, {"sources": [{"name": "meter/1"}, {"name": "outdoors"}, *offsets]})
    if protocol == "mqtt":
        broker = Mosquitto(lab)
        publish = Device(lab, broker).publish
    else:
        broker = Tansu(lab, {"meters": 1, "weather": 1})

        def publish(topic, body):
            broker.publish(topic, [json.dumps(body)])

    route = '[[in]]\ntopic = "{}"\nsource = "{}"\nvalue = "v"\ntime = "at"\n'.format
    set_up = (
        f'name = "grid"\nserver = "{broker.address}"\n' + route("meters", "meter/{id}") + route("weather", "outdoors")
    )
    connector = cluster.connect(protocol, set_up).says("subscribed")
    publish("meters", {"id": 1, "v": 1, "at": AN_HOUR_AGO_MS})
    need(lambda: cluster.value("meter/1") == 1, "the first reading")
    if not lab.control:
        cluster.run("edit", "--remove", "outdoors", "--drop-state", "outdoors")
    publish("weather", {"v": -3, "at": AN_HOUR_AGO_MS})
    time.sleep(1)
    publish("meters", {"id": 1, "v": 2, "at": AN_HOUR_AGO_MS + 1})
    ends = []
    for _ in range(3):
        wait(lambda: cluster.value("meter/1") == 2 or not connector.runs(), 10)
        if not connector.runs():
            ends.append(connector.last_words())
            connector.start()
    got = cluster.value("meter/1"), len(cluster.set_aside(protocol)), ends
    return verdict(
        got == (2, 0 if lab.control else 1, []),
        "meter/1 = 2, any reading for a removed source set aside, and a connector that runs",
        "meter/1 = {}, {} set aside, and it ended with {}".format(*got),
    )


main(test)
