"""A `topic` of the form `$share/GROUP/...` passes --check and is subscribed to. Each of its messages is then
acknowledged and set aside.

Needs paho-mqtt and mosquitto. It passes if the readings count, or the file is refused. --control leaves `$share/g/` out.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "meter/1"}]})
    topic = "meters/{id}" if lab.control else "$share/g/meters/{id}"
    route = f'[[in]]\ntopic = "{topic}"\nsource = "meter/{{id}}"\nvalue = "v"\ntime = "at"\n'
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{route}')
    need(lambda: "subscribed" in connector.log() or not connector.runs(), "the start")
    if not connector.runs():
        return verdict("share" in connector.log(), "a refusal that names $share", connector.last_words())
    Device(lab, broker).publish("meters/1", {"v": 7, "at": AN_HOUR_AGO_MS})
    need(lambda: cluster.value("meter/1") or cluster.set_aside("mqtt"), "the message")
    got = cluster.value("meter/1"), [entry["causes"] for entry in cluster.set_aside("mqtt")]
    return verdict(got == (7, []), (7, []), got)


main(test)
