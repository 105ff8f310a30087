"""An edit gives a source a `per` while messages without a key keep coming. None may count for meter 0.

Needs paho-mqtt and mosquitto. With --control they pause around the edit.
"""

from lib import *


def graph(**fields: str) -> dict:
    sources = [{"name": "volume", **fields}, {"name": "other", "per": "meter"}]
    return {"keys": {"meter": {"expected": 100, "retain_days": 40}}, "sources": sources}


def test(lab: Lab) -> bool:
    cluster, broker = Cluster(lab, graph(), nodes=1), Mosquitto(lab)
    route = '[[in]]\ntopic = "t"\nsource = "volume"\nvalue = "v"\ntime = "at"\n'
    cluster.connect("mqtt", f'name = "m"\nserver = "{broker.address}"\n{route}').says("subscribed")
    device, edited = Device(lab, broker), lab.file("next.json", json.dumps(graph(per="meter")))
    edit = cluster.start("edit", "apply", edited, "--drop-state", "*")
    if lab.control:
        edit.child.wait(60)
    aside = lab.folder / "mqtt.set-aside.jsonl"
    need(lambda: device.publish("t", {"v": 1, "at": AN_HOUR_AGO_MS}) or "`key`" in aside.read_text(), "the edit")
    return verdict(cluster.value("volume") == {"keys": {}}, "no key", cluster.value("volume"))


main(test)
