#!/usr/bin/env python3
"""A meter's retained reading is revised 17 times by plain writes. A new session then brings the stored message, which undoes them all.

Needs paho-mqtt and mosquitto. With --control it is revised 16 times.
"""

from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["wh"]}
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\nsource = "wh"\ntime = "at"\nvalue = "wh"\ntopic = "meter"\n'
    device, last = Device(lab, broker), 17 - lab.control
    connector = cluster.connect("mqtt", set_up).says("subscribed")
    device.publish("meter", {"wh": 9000, "at": AN_HOUR_AGO_MS}, retain=True)
    need(lambda: cluster.value("total") == 9000, "the reading")
    for value in range(1, last + 1):
        cluster.write("operator", value, [{"source": "wh", "value": value, "at_ms": AN_HOUR_AGO_MS}])
    connector.stop()
    broker.end_session("wavefront-grid-in")
    connector.start().says("subscribed")
    wait(lambda: cluster.value("total") != last, 4)
    return verdict(cluster.value("total") == last, last, cluster.value("total"))


main(test)
