"""A keyed signal starts afresh, and later has an error that ends. The old keys' retained messages stay, and the error's
messages have replaced the retained {"keys":{}} that voided them. A new subscriber takes the old keys for present ones.

Needs paho-mqtt and mosquitto. With --control there is no error.
"""

from lib import *


def graph(kind, inputs):
    sources = [{"name": "meters", "type": kind}, {"name": "new", "type": kind, "starts_empty": True}]
    reactors = [
        {"name": "used", "kind": "total_by_key", "inputs": inputs},
        {"name": "more", "kind": "sum", "inputs": ["new"]},
    ]
    return {"sources": sources, "reactors": reactors}


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, graph("int", ["meters"]))
    cluster.run("write", "meters", 5, "--key", 7)
    early = Device(lab, broker)
    cluster.connect(
        "mqtt", f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["used"]\ntopic = "out/{{signal}}"\n'
    )
    need(lambda: len(early.heard) == 2, "the snapshot")
    cluster.apply(graph("float", ["meters"] if lab.control else ["meters", "more"]))
    cluster.run("write", "new", 1.5)
    cluster.run("write", "meters", 2.5, "--key", 8)
    need(lambda: early.heard[-1].get("key") == 8, "the last change")
    late = Device(lab, broker, "late")
    time.sleep(2)
    void_before = max([it["wave"] for it in late.heard if "key" not in it and "keys" in it["value"]], default=0)
    got = {
        str(it["key"]): it["value"] for it in late.heard if "key" in it and "value" in it and it["wave"] >= void_before
    }
    expected = cluster.value("used")["keys"]
    return verdict(got == expected, expected, got)


main(test)
