#!/usr/bin/env python3
"""A meter publishes a reading as retained. It counts, and is corrected by hand. The operator then widens the connector's
topic, the broker sends the retained message again, and it undoes the correction.
With --session the topic stays, and the operator ends the session as the manual says.

Needs paho-mqtt and mosquitto. With --control the message is not retained.
"""

# Also: --session
from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["wh"]}
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\nsource = "wh"\ntime = "at"\nvalue = "wh"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", set_up + 'topic = "meters/1"\n').says("subscribed")
    device.publish("meters/1", {"wh": 9000, "at": AN_HOUR_AGO_MS}, retain=not lab.control)
    need(lambda: cluster.value("total") == 9000, "the reading")
    cluster.write("operator", 1, [{"source": "wh", "value": 90, "at_ms": AN_HOUR_AGO_MS}])
    need(lambda: cluster.value("total") == 90, "the correction")
    time.sleep(0.5)
    connector.stop()
    if "--session" in sys.argv:
        broker.end_session("wavefront-grid-in")
    topic = "meters/1" if "--session" in sys.argv else "meters/+"
    connector = cluster.connect("mqtt", set_up + f'topic = "{topic}"\n').says("subscribed")
    wait(lambda: cluster.value("total") != 90, 3)
    return verdict(cluster.value("total") == 90, 90, cluster.value("total"))


main(test)
