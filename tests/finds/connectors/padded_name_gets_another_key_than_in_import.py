"""connectors.md: `hash_keys` "computes keys from names, as `import` does".

`import` trims a meter's name before it hashes it, and connectors up to 0.4.0 did not. A reading of a padded name that comes
both ways must count once, if need be after it was set aside and the advice was followed. The control has no padding.
"""

from lib import AN_HOUR_AGO_MS, Cluster, Device, Mosquitto, main, need, verdict

GRAPH = {
    "keys": {"m": {"expected": 100, "retain_days": 40}},
    "sources": [{"name": "volume", "per": "m"}],
    "reactors": [{"name": "used", "kind": "total", "per": "m", "inputs": ["volume"]}],
}
ROUTE = '[[in]]\ntopic = "t"\nsource = "volume"\nvalue = "v"\ntime = "at"\nkey = "id"\nhash_keys = true\n'


def test(lab):
    name, cluster, broker = "A17" if lab.control else "A17   ", Cluster(lab, GRAPH), Mosquitto(lab)
    file = lab.file("old.csv", f'meter,time,value\n"{name}",{AN_HOUR_AGO_MS},500\n')
    cluster.run("import", file, "--source", "volume", "--hash-keys")
    set_up = f'name = "m"\nserver = "{broker.address}"\n{ROUTE}'
    connector, device = cluster.connect("mqtt", set_up).says("subscribed"), Device(lab, broker)
    readings = [{"id": name, "at": AN_HOUR_AGO_MS, "v": 500}, {"id": name, "at": AN_HOUR_AGO_MS + 900_000, "v": 30}]
    device.publish("t", readings)
    need(lambda: cluster.set_aside("mqtt") or 30 in cluster.value("volume")["keys"].values(), "the message")
    if 'hash_keys = "trimmed"' in str([entry["causes"] for entry in cluster.set_aside("mqtt")]):
        connector.stop()
        cluster.connect("mqtt", set_up.replace("true", '"trimmed"')).says("subscribed")
        device.publish("t", readings)
    need(lambda: 30 in cluster.value("volume")["keys"].values(), "the message")
    got = cluster.value("used")["keys"]
    return verdict(list(got.values()) == [530], "one meter with 530", got)


main(test)
