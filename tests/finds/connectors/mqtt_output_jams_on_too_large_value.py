"""mosquitto has a `message_size_limit`, and one value is over it. That value is not set aside. The connector sends it
again for ever, and no later change of any signal gets out.

Needs paho-mqtt and mosquitto. With --control the broker has the same limit as `max_packet_size`.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "transformer/17", "merge": "sum_by_key"}, {"name": "grid/load"}],
    "reactors": [{"name": "grid/silent", "kind": "stale_keys", "inputs": ["transformer/17"], "params": {"ms": 500}}],
}


def test(lab):
    broker = Mosquitto(lab, f"{'max_packet_size' if lab.control else 'message_size_limit'} 1024")
    cluster, device = Cluster(lab, GRAPH), Device(lab, broker)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["grid/*"]\ntopic = "out/{{signal}}"\n'
    connector = cluster.connect("mqtt", set_up)
    need(lambda: len(device.heard) == 2, "the snapshot")
    cluster.write("gateway", 1, [{"source": "transformer/17", "key": key, "value": 1} for key in range(100)])
    need(lambda: cluster.value("grid/silent")["count"] == 100, "the meters to fall silent")
    for seq in range(2, 5):
        time.sleep(1)
        cluster.write("gateway", seq, [{"source": "grid/load", "value": seq}])

    def load():
        return [message["value"] for message in device.heard if message["signal"] == "grid/load"]

    wait(lambda: 4 in load() and cluster.set_aside("mqtt"), 15)
    aside = len(cluster.set_aside("mqtt"))
    print(connector.last_words())
    return verdict(
        4 in load() and aside > 0,
        "grid/load reaches 4, and the large value is set aside",
        f"grid/load was {sorted(set(load()))}, {aside} set aside, {connector.log().count('disconnected')} reconnections",
    )


main(test)
