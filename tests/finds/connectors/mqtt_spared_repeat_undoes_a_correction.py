#!/usr/bin/env python3
"""A message is set aside, as its source is missing. The operator adds the source,
and writes the reading by hand, with the right value. mosquitto crashes and sends the message again. The connector knows it by
its hash, but reads it again, and it replaces the operator's value.

Needs paho-mqtt and mosquitto. With --control the broker is stopped cleanly.
"""

from lib import *


def test(lab):
    broker = Mosquitto(lab, "autosave_interval 600")
    cluster = Cluster(lab, {"sources": [{"name": "m/old"}], "reactors": []}, nodes=1)
    route = '[[in]]\ntopic = "m/{id}"\nsource = "m/{id}"\nvalue = "wh"\ntime = "at"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{route}').says("subscribed")
    # The autosave falls between the message and its acknowledgement.
    connector.child.send_signal(signal.SIGSTOP)
    device.publish("m/new", {"wh": 9000, "at": AN_HOUR_AGO_MS})
    broker.process.child.send_signal(signal.SIGUSR1)
    need((lab.folder / "mosquitto.db").exists, "the broker to save")
    connector.child.send_signal(signal.SIGCONT)
    need(lambda: cluster.set_aside("mqtt"), "the message")
    total = {"name": "total", "kind": "total", "inputs": ["m/new"]}
    cluster.apply({"sources": [{"name": "m/old"}, {"name": "m/new"}], "reactors": [total]})
    cluster.write("operator", 1, [{"source": "m/new", "value": 90, "at_ms": AN_HOUR_AGO_MS}])
    need(lambda: cluster.value("total") == 90, "the correction")
    time.sleep(0.5)
    broker.restart(signal.SIGTERM if lab.control else signal.SIGKILL)
    wait(lambda: cluster.value("total") != 90, 8)
    return verdict(cluster.value("total") == 90, 90, cluster.value("total"))


main(test)
