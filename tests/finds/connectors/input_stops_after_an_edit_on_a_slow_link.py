"""An input connector is 10 Mbit/s away from a cluster with 150,000 sources. After one more meter is added, it asks for
the list of sources again and again, never gets it, and saves no reading of any meter.

Needs paho-mqtt, mosquitto, root and tc with htb. The link is slowed after the start, which would fail the same way.
--control makes it 1,000 Mbit/s.
"""

from lib import *


def test(lab):
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": f"north/meter/{n}"} for n in range(150_000)]})
    route = '[[in]]\ntopic = "meters/{id}"\nsource = "north/meter/{id}"\nvalue = "v"\ntime = "at"\n'
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{broker.address}"\n{route}').says("subscribed")
    cluster.run("edit", "--source", "north/meter/new")
    mbit = 1000 if lab.control else 10
    lines = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 1514",
        f"qdisc add dev lo parent 1:1 pfifo limit {4 * mbit}",
    ]
    lines += [
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {node['http'].split(':')[-1]} 0xffff flowid 1:1"
        for node in cluster.nodes
    ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)
    device = Device(lab, broker)
    for name in ["new", 1]:
        device.publish(f"meters/{name}", {"v": 7, "at": AN_HOUR_AGO_MS})
    time.sleep(60)
    connector.stop()
    got = cluster.read("north/meter/new,north/meter/1")
    return verdict(set(got.values()) == {7}, "both 7 within 60 s", f"{got}; {connector.last_words()}")


if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
main(test)
