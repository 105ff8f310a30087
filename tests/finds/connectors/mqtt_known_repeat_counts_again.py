#!/usr/bin/env python3
"""mosquitto crashes and sends a dated message again. The operator has mended the connector's `value` between the message and
its correction, so the repeat brings a value that the reading never had, and undoes the correction.
With --set-aside the message was set aside before that mending.
With --sum nothing is mended or corrected. The message is an event for a `sum` source with `at_least_once`, and must count once.

Needs paho-mqtt and mosquitto. With --control the broker is stopped cleanly.
"""

# Also: --set-aside
# Also: --sum
from lib import *


def test(lab):
    is_aside, is_sum = "--set-aside" in sys.argv, "--sum" in sys.argv
    total = {"name": "total", "kind": "total", "inputs": ["wh"]}
    graph = {"sources": [{"name": "wh", "merge": "sum" if is_sum else "last"}], "reactors": [total]}
    broker, cluster = Mosquitto(lab, "autosave_interval 600"), Cluster(lab, graph, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meter"\nsource = "wh"\ntime = "at"\n'
    first = 'value = "wh"\nat_least_once = true\n' if is_sum else f'value = "{"mwh" if is_aside else "kwh"}"\n'
    device, connector = Device(lab, broker), cluster.connect("mqtt", set_up + first).says("subscribed")
    # The autosave falls between the message and its acknowledgement.
    connector.child.send_signal(signal.SIGSTOP)
    device.publish("meter", {"wh": 9000, "kwh": 9, "at": AN_HOUR_AGO_MS})
    broker.process.child.send_signal(signal.SIGUSR1)
    need((lab.folder / "mosquitto.db").exists, "the broker to save")
    connector.child.send_signal(signal.SIGCONT)
    need(lambda: cluster.set_aside("mqtt") if is_aside else cluster.value("total"), "the message")
    time.sleep(0.5)
    stood = 9000 if is_sum else 90
    if not is_sum:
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
    wait(lambda: cluster.value("total") != stood, 8)
    return verdict(cluster.value("total") == stood, stood, cluster.value("total"))


main(test)
