#!/usr/bin/env python3
"""As mqtt_known_repeat_counts_again, but the broker's autosave falls while the connector
is away, so the repeat has no DUP flag. The operator has mended `value` between the message and its correction.
With --set-aside the message was set aside before that mending.

Needs paho-mqtt and mosquitto. With --control the broker is stopped cleanly.
"""

# Also: --set-aside
from lib import *


def test(lab):
    is_aside, total = "--set-aside" in sys.argv, {"name": "total", "kind": "total", "inputs": ["wh"]}
    broker = Mosquitto(lab, "autosave_interval 600")
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meter"\nsource = "wh"\ntime = "at"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", set_up + f'value = "{"mwh" if is_aside else "kwh"}"\n').says("subscribed")
    connector.stop()
    need(lambda: "wavefront-grid-in closed" in broker.process.log(), "the broker to notice")
    device.publish("meter", {"wh": 9000, "kwh": 9, "at": AN_HOUR_AGO_MS})
    broker.process.child.send_signal(signal.SIGUSR1)
    need((lab.folder / "mosquitto.db").exists, "the broker to save")
    connector.start()
    need(lambda: cluster.set_aside("mqtt") if is_aside else cluster.value("total"), "the message")
    time.sleep(0.5)
    connector.stop()
    cluster.connect("mqtt", set_up + 'value = "wh"\n').says("subscribed")
    device.publish("meter", {"wh": 90, "kwh": 0, "at": AN_HOUR_AGO_MS})
    if not is_aside:
        # It could be a repeat from before the mending, so the operator must say that it stands.
        need(lambda: cluster.conflicts() == 1, "the conflict")
        cluster.write("operator", 1, [{"source": "wh", "value": 90, "at_ms": AN_HOUR_AGO_MS}])
    need(lambda: cluster.value("total") == 90, "the correction")
    time.sleep(0.5)
    broker.restart(signal.SIGTERM if lab.control else signal.SIGKILL)
    wait(lambda: cluster.value("total") != 90, 8)
    return verdict(cluster.value("total") == 90, 90, cluster.value("total"))


main(test)
