#!/usr/bin/env python3
"""A gateway's 100 readings are set aside, as their source is missing. mosquitto crashes
before it saves again, so it keeps the session, and hands out the same packet numbers once more. The operator adds the source,
and the gateway sends the readings again. No message has counted, but the connector has a `set_aside_counter`, and takes the
counter's update for one. So the readings are acknowledged, and neither saved nor listed.
With --new-session the numbers repeat as in mqtt_unheard_new_session_drops_a_replay, and the broker does not crash.
With --backlog there is no counter. One message that counts comes before the 100, and in the same batch, as the connector was away.

Needs paho-mqtt and mosquitto. With --control there is no counter, and no backlog.
"""

# Also: --new-session
# Also: --backlog
from lib import *


def test(lab):
    sources = [{"name": "m/old"}, {"name": "unusable", "merge": "sum"}]
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": sources, "reactors": []}, nodes=1)
    device, proxy = Device(lab, broker), Proxy(lab, broker)
    has_first = "--backlog" in sys.argv
    counter = "" if lab.control or has_first else 'set_aside_counter = "unusable"\n'
    route = '[[in]]\ntopic = "m/{id}"\nsource = "m/{id}"\nvalue = "wh"\ntime = "at"\n'
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{proxy.address}"\n{counter}{route}')
    connector.says("subscribed")
    broker.process.child.send_signal(signal.SIGUSR1)
    need((lab.folder / "mosquitto.db").exists, "the broker to save")

    def upload():
        if has_first:
            device.publish("m/old", {"wh": 1, "at": AN_HOUR_AGO_MS})
            time.sleep(0.5)
        for n in range(100):
            device.publish("m/new", {"wh": 1, "at": AN_HOUR_AGO_MS + n})

    def logins():
        return broker.process.log().count("as wavefront-grid-in")

    if has_first and not lab.control:
        connector.child.send_signal(signal.SIGSTOP)
    upload()
    connector.child.send_signal(signal.SIGCONT)
    need(lambda: len(cluster.set_aside("mqtt")) == 100, "the list")
    time.sleep(0.5)
    if "--new-session" in sys.argv:
        connector.stop()
        broker.end_session("wavefront-grid-in")
        before = logins()
        proxy.to_client.clear()
        connector.start()
        need(lambda: logins() > before, "the new session")
        connector.stop()
        proxy.cut()
        connector.start().says("subscribed")
    else:
        broker.restart(signal.SIGKILL)
        need(lambda: connector.log().count("subscribed") == 2 and "as device" in broker.process.log(), "both")
    total = {"name": "total", "kind": "total", "inputs": ["m/new"]}
    cluster.apply({"sources": [*sources, {"name": "m/new"}], "reactors": [total]})
    upload()
    wait(lambda: cluster.value("total") == 100, 8)
    got = cluster.value("total"), len(cluster.set_aside("mqtt"))
    return verdict(got[0] == 100, "100, and the first 100 set aside", got)


main(test)
