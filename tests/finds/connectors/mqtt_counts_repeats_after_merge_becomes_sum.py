"""A source becomes a `sum` source under a running MQTT connector. The connector does not notice, and so a dated reading
that the broker delivers again counts again, though the [[in]] has no `at_least_once`.

Needs paho-mqtt and mosquitto. The device publishes once. The repeat is the broker's, after a connection broke before
the acknowledgement arrived. With --control the connector is restarted after the change, and sets the reading aside.
"""

from lib import *


def graph(merge):
    return {"sources": [{"name": "meter/1", "merge": merge}]}


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, graph("last"))
    proxy, device = Proxy(lab, broker), Device(lab, broker)
    set_up = f'name = "grid"\nserver = "{proxy.address}"\n'
    set_up += '[[in]]\ntopic = "meters/{id}"\nsource = "meter/{id}"\nvalue = "wh"\ntime = "at"\n'
    connector = cluster.connect("mqtt", set_up).says("subscribed")
    cluster.apply(graph("sum"))
    if lab.control:
        connector.stop()
        connector.start().says("subscribed")
    proxy.to_server.clear()
    device.publish("meters/1", {"wh": 7, "at": AN_HOUR_AGO_MS})
    need(lambda: cluster.value("meter/1") or cluster.set_aside("mqtt"), "the reading")
    proxy.cut()
    wait(lambda: cluster.value("meter/1") > 7, 4)
    got, aside = cluster.value("meter/1"), len(cluster.set_aside("mqtt"))
    return verdict(
        got == 7 or (got == 0 and aside > 0),
        "meter/1 = 7, or 0 with the reading set aside",
        f"meter/1 = {got}, {aside} set aside",
    )


main(test)
