"""A signal's name has more levels than mosquitto takes. Its value must be set aside, and the others sent.

Needs paho-mqtt and mosquitto. With --control its topic has just as many as are taken.
"""

from lib import *


def test(lab: Lab) -> int:
    name, broker = "a/" * (199 if lab.control else 200) + "a", Mosquitto(lab)
    cluster, device = Cluster(lab, {"sources": [{"name": name}, {"name": "load"}]}, nodes=1), Device(lab, broker)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["*"]\ntopic = "out/{{signal}}"\n'
    cluster.connect("mqtt", set_up)
    cluster.run("write", "load", 99)
    wait(lambda: any(it["value"] == 99 for it in device.heard), 20)
    got = len({it["signal"] for it in device.heard}), bool(cluster.set_aside("mqtt"))
    expected = (2, False) if lab.control else (1, True)
    return verdict(got == expected, expected, got)


main(test)
