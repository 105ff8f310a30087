"""A gateway's 100 readings are set aside, and the operator mends the file and ends the broker's session. The connector is
killed before it hears that its session is new. The gateway then sends the same readings again. They have the packet numbers
of the first time, so the connector takes them for a broker's repeats: acknowledged, not saved, not listed.

Needs paho-mqtt and mosquitto. With --control the connector hears of the new session.
With --counted another message counts before the session is ended.
"""

# Also: --counted
from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["meter"]}
    cluster, device = Cluster(lab, {"sources": [{"name": "meter"}], "reactors": [total]}, nodes=1), Device(lab, broker)
    proxy = Proxy(lab, broker)
    set_up = f'name = "grid"\nserver = "{proxy.address}"\n[[in]]\ntopic = "meter"\nsource = "meter"\ntime = "at"\n'

    def upload():
        for n in range(100):
            device.publish("meter", {"wh": 1, "at": AN_HOUR_AGO_MS + n})

    def logins():
        return broker.process.log().count("as wavefront-grid-in")

    connector = cluster.connect("mqtt", set_up + 'value = "kwh"\n').says("subscribed")
    upload()
    need(lambda: len(cluster.set_aside("mqtt")) == 100, "the list")
    others = int("--counted" in sys.argv)
    if others:
        device.publish("meter", {"kwh": 1, "at": AN_HOUR_AGO_MS + 100})
        need(lambda: cluster.value("total") == 1, "the other message")
    time.sleep(0.5)
    connector.stop()
    broker.end_session("wavefront-grid-in")
    before = logins()
    if not lab.control:
        proxy.to_client.clear()
    connector = cluster.connect("mqtt", set_up + 'value = "wh"\n')
    need(lambda: logins() > before, "the new session")
    if lab.control:
        connector.says("subscribed")
    connector.stop()
    proxy.cut()
    connector.start().says("subscribed")
    upload()
    wait(lambda: cluster.value("total") == 100 + others, 15)
    return verdict(cluster.value("total") == 100 + others, 100 + others, cluster.value("total"))


main(test)
