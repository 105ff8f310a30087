"""The one [[in]] is changed from `meters/+` to `meters/#`, and the connector restarted. The old subscription stays in the
broker's session, so from then on every message comes twice, and both copies count.

Needs paho-mqtt and mosquitto. With --control the topic stays.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "{{}}"\nsource = "wh"\nat_least_once = true\n'.format
    cluster.connect("mqtt", set_up("meters/+")).says("subscribed").stop()
    cluster.connect("mqtt", set_up("meters/+" if lab.control else "meters/#")).says("subscribed")
    device = Device(lab, broker)
    for _ in range(10):
        device.publish("meters/7", 1)
    need(lambda: cluster.value("wh") >= 10, "the readings")
    time.sleep(1)
    return verdict(cluster.value("wh") == 10, 10, cluster.value("wh"))


main(test)
