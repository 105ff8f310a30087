"""A signal is removed while the connector is stopped, and the connector then runs with --from-snapshot. The broker
retains the signal's last value for good, so a new subscriber takes it for a present one.

Needs paho-mqtt and mosquitto. With --control the connector resumes.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "m/kept"}, {"name": "m/gone"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["m/*"]\ntopic = "out/{{signal}}"\n'
    early, connector = Device(lab, broker), cluster.connect("mqtt", set_up)
    need(lambda: len(early.heard) == 2, "the snapshot")
    time.sleep(1)
    connector.stop()
    cluster.apply({"sources": [{"name": "m/kept"}]})
    cluster.run("write", "m/kept", 5)
    cluster.connect("mqtt", set_up, *([] if lab.control else ["--from-snapshot"]))
    need(lambda: early.heard[-1].get("value") == 5, "the last change")
    late = Device(lab, broker, "late")
    late.publish("out/end", {})
    need(lambda: {} in late.heard, "the retained messages")
    got = {message["signal"]: message["value"] for message in late.heard if "value" in message}
    return verdict(got == {"m/kept": 5}, {"m/kept": 5}, got)


main(test)
