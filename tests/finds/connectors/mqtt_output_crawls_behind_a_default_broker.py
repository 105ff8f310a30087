"""mosquitto has its default `set_tcp_nodelay false`, and two signals change in each wave. An output that waits for the
broker's answers must not lose 40 ms to TCP in each wave, which would make this backlog take 40 s.

Needs paho-mqtt and mosquitto. With --control the broker has `set_tcp_nodelay true`.
"""

from lib import *

WAVES, NAMES = 1000, ["m/0", "m/1", "m/2"]


def test(lab):
    broker = Mosquitto(lab, f"set_tcp_nodelay {str(lab.control).lower()}")
    cluster, device = Cluster(lab, {"sources": [{"name": name} for name in NAMES]}), Device(lab, broker)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["m/*"]\ntopic = "out/{{signal}}"\n'
    connector = cluster.connect("mqtt", set_up)
    need(lambda: len(device.heard) == len(NAMES), "the snapshot")
    connector.stop()
    for seq in range(1, WAVES + 1):
        cluster.write("gateway", seq, [{"source": name, "value": seq} for name in (NAMES[seq % 2], NAMES[2])])
    connector.start()
    wait(lambda: device.heard[-1]["value"] == WAVES, 15)
    return verdict(device.heard[-1]["value"] == WAVES, f"{WAVES} within 15 s", device.heard[-1]["value"])


main(test)
