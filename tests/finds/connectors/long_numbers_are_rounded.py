"""The manual says that nothing is rounded. A fraction with more digits than a float has is taken for a whole number.

Needs paho-mqtt and mosquitto. With --control the fractions are short.
"""

from lib import *


def test(lab):
    numbers = ["0.99", "97.5"] if lab.control else ["0.99999999999999999", "4503599627370497.5"]
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": f"m/{n}"} for n in range(3)]})
    route = '[[in]]\ntopic = "m/{n}"\nsource = "m/{n}"\nat_least_once = true\n'
    cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{route}').says("subscribed")
    device = Device(lab, broker)
    for n, number in enumerate([*numbers, "1"]):
        device.publish(f"m/{n}", number.encode())
    need(lambda: cluster.value("m/2"), "the readings")
    aside = len(cluster.set_aside("mqtt"))
    return verdict(
        aside == 2, f"{numbers} are set aside", f"{aside} set aside, and the ints are {cluster.read('m/0,m/1')}"
    )


main(test)
