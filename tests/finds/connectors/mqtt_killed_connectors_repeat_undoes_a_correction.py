#!/usr/bin/env python3
"""The connector is killed while a batch is under way, which is saved. The reading is corrected by hand.
When the connector is back, the broker repeats the message with the DUP flag, and that undoes the correction.

Needs paho-mqtt and mosquitto. With --control the connector is killed after the batch's receipt.
With --power-cut all its files are emptied, as a power cut may leave them.
"""

# Also: --power-cut
from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["wh"]}
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\nsource = "wh"\ntime = "at"\nvalue = "wh"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", set_up + 'topic = "meter"\n').says("subscribed")
    device.publish("meter", {"wh": 1, "at": AN_HOUR_AGO_MS - 1000})
    need(lambda: cluster.value("total") == 1, "the first reading")
    time.sleep(0.1)
    if not lab.control:
        cluster.send(signal.SIGSTOP)
    device.publish("meter", {"wh": 9000, "at": AN_HOUR_AGO_MS})
    time.sleep(0.5 if lab.control else 0.1)
    connector.child.send_signal(signal.SIGSTOP)
    cluster.thaw()
    need(lambda: cluster.value("total") == 9001, "the reading", 5)
    connector.child.kill()
    connector.child.wait()
    if "--power-cut" in sys.argv:
        for file in lab.folder.glob("mqtt.set-aside.*"):
            file.write_bytes(b"")
    cluster.write("operator", 1, [{"source": "wh", "value": 90, "at_ms": AN_HOUR_AGO_MS}])
    need(lambda: cluster.value("total") == 91, "the correction")
    connector.start().says("subscribed")
    wait(lambda: cluster.value("total") != 91, 3)
    return verdict(cluster.value("total") == 91, 91, cluster.value("total"))


main(test)
