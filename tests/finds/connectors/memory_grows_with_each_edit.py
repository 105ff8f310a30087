"""An input connector keeps the names of all sources of every graph that it has seen. Meters are added one at a time to
a graph of 200,000, and each sends a reading.

Needs paho-mqtt and mosquitto. With --control the same meters are in the graph from the start.
"""

from lib import *

METERS, EDITS = 200_000, 40


def test(lab):
    sources = [{"name": f"meter/{n}"} for n in range(METERS + EDITS * lab.control)]
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": sources})
    route = '[[in]]\ntopic = "meters/{id}"\nsource = "meter/{id}"\nvalue = "v"\ntime = "at"\n'
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{route}').says("subscribed")
    device, sizes = Device(lab, broker), []
    for n in range(METERS, METERS + EDITS):
        if not lab.control:
            cluster.run("edit", "--source", f"meter/{n}")
        device.publish(f"meters/{n}", {"v": 1, "at": AN_HOUR_AGO_MS})
        need(lambda: cluster.value(f"meter/{n}") == 1, "the reading")
        sizes.append(int(Path(f"/proc/{connector.child.pid}/statm").read_text().split()[1]) * 4096 >> 20)
    return verdict(sizes[-1] < sizes[9] + 100, "memory that levels off", f"MiB after every fifth meter: {sizes[4::5]}")


main(test)
