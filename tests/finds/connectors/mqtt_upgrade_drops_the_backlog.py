"""Readings of QoS 1 wait in mosquitto in a session whose subscription has no number, as release 0.2.0 made it. One other device publishes on the same
topic filter with QoS 0. The new connector acknowledges all of the backlog past the first 16,384, and neither saves nor lists it.

Needs paho-mqtt and mosquitto. mosquitto has the manual's settings.
--control gives that device QoS 1. --no-upgrade has the new connector make the session.
"""

from lib import *

READINGS = 60_000


def test(lab):
    broker = Mosquitto(lab)
    total = {"name": "total", "kind": "total", "inputs": ["meters"]}
    graph = {"sources": [{"name": "meters", "merge": "sum_by_key"}], "reactors": [total]}
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    set_up += '[[in]]\ntopic = "meters/+"\nsource = "meters"\nvalue = "wh"\nkey = "id"\ntime = "at"\n'
    cluster = Cluster(lab, graph)
    if "--no-upgrade" in sys.argv:
        cluster.connect("mqtt", set_up).says("subscribed").stop()
    else:
        make_old_session(broker)
    device = Device(lab, broker)
    for n in range(READINGS):
        device.publish("meters/a", {"id": n % 100, "wh": 1, "at": AN_HOUR_AGO_MS + n}, settle=n % 1000 == 999)
    connector = cluster.connect("mqtt", set_up)
    for n in range(300):
        idle = {"id": 1000, "wh": 0, "at": AN_HOUR_AGO_MS + n}
        device.client.publish("meters/b", json.dumps(idle), qos=int(lab.control))
        time.sleep(0.01)
    wait(lambda: cluster.value("total") == READINGS, 25)
    connector.stop()
    connector.start().says("subscribed")
    wait(lambda: cluster.value("total") == READINGS, 3)
    got = cluster.value("total")
    return verdict(got == READINGS, f"total = {READINGS}", f"total = {got}, {len(cluster.set_aside('mqtt'))} set aside")


def make_old_session(broker):
    from paho.mqtt.client import CallbackAPIVersion, Client

    client, answers = Client(CallbackAPIVersion.VERSION2, "wavefront-grid-in", clean_session=False), []
    client.on_subscribe = lambda *_: answers.append(True)
    client.connect(HOST, broker.port)
    client.subscribe("meters/+", qos=1)
    need(lambda: client.loop(0.1) == 0 and answers, "the broker")
    client.disconnect()


main(test)
