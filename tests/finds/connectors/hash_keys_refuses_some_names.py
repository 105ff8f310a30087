"""With `hash_keys`, meters are named by hexadecimal serial numbers, MAC addresses or dashed numbers. Those that
happen to have no letter, or a single `e`, are set aside as bad numbers.

Needs paho-mqtt and mosquitto. With --control each name has a prefix.
"""

from lib import *

NAMES = ["0004a301", "0004e301", "00:11:22:33:44:5a", "00:11:22:33:44:55", "4711-0815"]


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "w", "merge": "sum_by_key"}]})
    route = '[[in]]\ntopic = "meters/{id}"\nsource = "w"\nkey = "id"\nhash_keys = true\nvalue = "v"\ntime = "at"\n'
    cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{route}').says("subscribed")
    device = Device(lab, broker)
    for name in NAMES:
        device.publish(f"meters/{'m' * lab.control}{name}", {"v": 1, "at": AN_HOUR_AGO_MS})
    need(lambda: cluster.value("w") + len(cluster.set_aside("mqtt")) == len(NAMES), "the messages")
    got = cluster.value("w"), [entry["causes"][0] for entry in cluster.set_aside("mqtt")]
    return verdict(got == (5, []), (5, []), got)


main(test)
