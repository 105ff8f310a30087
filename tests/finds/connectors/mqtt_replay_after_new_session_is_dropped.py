"""A gateway's 100 readings are set aside, since the file names the wrong field. The operator mends the file and ends the broker's
session as the manual says. The connector is started, and later restarted. The gateway then sends the same readings again. They have the
packet numbers of the first time, so the connector takes them for a broker's repeats: acknowledged, not saved, not listed.

Needs paho-mqtt and mosquitto. --control leaves out the restart.
"""

from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["meter"]}
    cluster, device = Cluster(lab, {"sources": [{"name": "meter"}], "reactors": [total]}), Device(lab, broker)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meter"\nsource = "meter"\ntime = "at"\n'

    def upload():
        for n in range(100):
            device.publish("meter", {"wh": 1, "at": AN_HOUR_AGO_MS + n})

    connector = cluster.connect("mqtt", set_up + 'value = "kwh"\n').says("subscribed")
    upload()
    need(lambda: len(cluster.set_aside("mqtt")) == 100, "the list")
    time.sleep(0.5)
    connector.stop()
    broker.end_session("wavefront-grid-in")
    connector = cluster.connect("mqtt", set_up + 'value = "wh"\n').says("new_session").says("subscribed")
    if not lab.control:
        connector.stop()
        connector.start().says("subscribed")
    upload()
    wait(lambda: cluster.value("total") == 100, 5)
    got = f"total = {cluster.value('total')}, {len(cluster.set_aside('mqtt')) - 100} more set aside"
    return verdict(got == (expected := "total = 100, 0 more set aside"), expected, got)


main(test)
