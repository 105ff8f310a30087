#!/usr/bin/env python3
"""The connector may write its set-aside file, but not the folder around it, as with one mounted file. Its only [[in]] is an undated level,
so it has no packets to note. It must start.

Needs paho-mqtt and mosquitto. Root runs the connector as `nobody`. With --control the folder is writable.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "level"}]}, nodes=1)
    folder = lab.folder / "logs"
    folder.mkdir()
    (folder / "aside.jsonl").touch()
    (folder / "aside.jsonl").chmod(0o666)
    folder.chmod(0o777 if lab.control else 0o555)
    set_up = f'name = "grid"\nserver = "{broker.address}"\nset_aside_file = "{folder}/aside.jsonl"\n'
    file = lab.file("mqtt.toml", set_up + '[[in]]\nsource = "level"\ntopic = "meter"\nat_least_once = true\n')
    words = ["connect", "mqtt", file, "--http", cluster.nodes[0]["http"]]
    connector = Process(lab, "connector", lab.wavefront, *words, user="nobody" if os.geteuid() == 0 else None)
    need(lambda: "subscribed" in connector.log() or not connector.runs(), "the connector")
    Device(lab, broker).publish("meter", 7)
    wait(lambda: cluster.value("level") == 7, 4)
    print(connector.last_words())
    return verdict(cluster.value("level") == 7, 7, cluster.value("level"))


main(test)
