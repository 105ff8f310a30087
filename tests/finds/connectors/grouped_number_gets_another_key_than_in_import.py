#!/usr/bin/env python3
"""A meter named "10 234 567" gets that number from `import --hash-keys`, and a hash from a connector, so it counts twice.

Setting the message aside or refusing the file passes. The control's meter has no spaces. Needs mosquitto.
"""

from lib import *


def test(lab):
    name = "10234567" if lab.control else "10 234 567"
    cluster = Cluster(lab, {"sources": [{"name": "m", "merge": "sum_by_key"}, {"name": "done"}]}, nodes=1)
    broker = Mosquitto(lab)
    route = '[[in]]\ntopic = "in/{s}"\nsource = "{s}"\nkey = "id"\nhash_keys = true\nvalue = "w"\ntime = "at"\n'
    cluster.connect("mqtt", f'name = "a"\nserver = "{broker.address}"\n{route}').says("subscribed")
    device = Device(lab, broker)
    device.publish("in/m", {"id": name, "w": 5, "at": AN_HOUR_AGO_MS})
    device.publish("in/done", {"id": 0, "w": 1, "at": AN_HOUR_AGO_MS})
    need(lambda: cluster.value("done") == 1, "the messages")
    file = lab.file("f.csv", f"meter,value,at_ms\n{name},5,{AN_HOUR_AGO_MS}\n")
    cluster.start("import", "import", file, "--source", "m", "--hash-keys").child.wait()
    return verdict(cluster.value("m") == 5, 5, cluster.value("m"))


main(test)
