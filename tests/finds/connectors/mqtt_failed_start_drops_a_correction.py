#!/usr/bin/env python3
"""The connector is stopped while the node hangs and is then restarted, with a meter's correction (9000 to 90) that was never saved.
Its next start fails after it has taken over, as its new `set_aside_counter` is not in the graph yet. The start after that
takes the failed one's claim for the saved batch, so the correction counts as a repeat, is acknowledged and is kept out.

Needs paho-mqtt and mosquitto. With --control there is no failed start.
"""

from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["wh"]}
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    head = f'name = "grid"\nserver = "{broker.address}"\n'
    route = '[[in]]\nsource = "wh"\ntime = "at"\nvalue = "wh"\ntopic = "meter"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", head + route).says("subscribed")
    device.publish("meter", {"wh": 9000, "at": AN_HOUR_AGO_MS})
    need(lambda: cluster.value("total") == 9000, "the reading")
    time.sleep(0.1)
    cluster.send(signal.SIGSTOP)
    device.publish("meter", {"wh": 90, "at": AN_HOUR_AGO_MS})
    time.sleep(3)
    connector.stop(signal.SIGTERM)
    cluster.restart(cluster.nodes)
    if cluster.value("total") != 9000:
        raise CannotRun("the correction was saved")
    if not lab.control:
        failed = cluster.connect("mqtt", head + 'set_aside_counter = "unusable"\n' + route)
        need(lambda: not failed.runs(), "the start to fail")
        print("the failed start:", failed.last_words())
    cluster.connect("mqtt", head + route).says("subscribed")
    wait(lambda: cluster.value("total") == 90, 4)
    print(cluster.run("set-aside"))
    return verdict(cluster.value("total") == 90, 90, cluster.value("total"))


main(test)
