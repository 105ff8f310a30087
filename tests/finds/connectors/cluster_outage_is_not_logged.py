"""The manual says that a connector waits for a cluster that is away, and logs why. It logs nothing.

Needs paho-mqtt and mosquitto. With --control the broker is away in place of the cluster.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "wh"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meter"\nsource = "wh"\nvalue = "wh"\ntime = "at"\n'
    device, connector = Device(lab, broker), cluster.connect("mqtt", set_up).says("subscribed")
    before = connector.log()
    if lab.control:
        broker.process.stop()
    else:
        cluster.up.stop()
        device.publish("meter", {"wh": 1, "at": AN_HOUR_AGO_MS})
    wait(lambda: connector.log() != before, 40)
    return verdict(connector.log() != before, "a line in the log", repr(connector.log()[len(before) :][:200]))


main(test)
