"""The keyed signal `feeder` has key 4, and an edit adds the signal `feeder/4`. It takes the key's topic, so the broker
does not retain the key until that changes again.

Needs paho-mqtt and mosquitto. With --control the key is 5.
"""

from lib import *


def test(lab):
    keyed, key = {"name": "feeder", "kind": "total_by_key", "inputs": ["meters"]}, 5 if lab.control else 4
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "meters"}], "reactors": [keyed]})
    cluster.run("write", "meters", 9, "--key", key)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["feeder*"]\ntopic = "out/{{signal}}"\n'
    early, _ = Device(lab, broker), cluster.connect("mqtt", set_up)
    need(lambda: len(early.heard) == 2, "the snapshot")
    cluster.run("edit", "--source", "feeder/4")
    need(lambda: any(message["signal"] == "feeder/4" for message in early.heard), "the new signal")
    late = Device(lab, broker, "late")
    wait(lambda: len(late.heard) == 3, 3)
    got = {message["key"]: message["value"] for message in late.heard if "key" in message}
    return verdict(got == {key: 9}, {key: 9}, got)


main(test)
