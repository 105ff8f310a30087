"""A connector that was once restarted resends `{"keys":{}}` with the present wave. Its keys must then be no older.

Needs paho-mqtt and mosquitto. The broker restarts and has lost its retained messages. With --write-only, it merely keeps
the connector from subscribing. With --control the connector is not restarted.
"""

# Also: --write-only
import sys
import time

from lib import Cluster, Device, Mosquitto, main, need, verdict

GRAPH = {
    "keys": {"meter": {"expected": 100, "retain_days": 40}},
    "sources": [{"name": "load", "per": "meter"}],
    "reactors": [
        {
            "name": "alarm",
            "kind": "threshold",
            "per": "meter",
            "inputs": ["load"],
            "params": {"on_above": 90, "off_below": 80},
        }
    ],
}


def copy_of(messages):
    """As docs/connectors.md, "Values out", says."""
    last, keys, cleared = {}, {}, 0
    for it in messages:
        if it["wave"] > last.get(it.get("key"), 0):
            last[it.get("key")] = it["wave"]
            if "key" in it:
                keys[it["key"]] = it
            elif it["value"] == {"keys": {}}:
                cleared = it["wave"]
    return {str(key): it["value"] for key, it in keys.items() if it["wave"] >= cleared}


def test(lab):
    write_only = "--write-only" in sys.argv
    acl = lab.file("acl", "topic read out/#\nuser out\ntopic write out/#\n")
    cluster, broker = Cluster(lab, GRAPH), Mosquitto(lab, f"acl_file {acl}" if write_only else "persistence false")
    for key in (7, 8):
        cluster.run("write", "load", 10, "--key", key)
    live = Device(lab, broker)
    live.client.on_connect = lambda client, *_: client.subscribe("out/#", qos=1)
    set_up = f'name = "m"\nusername = "out"\nserver = "{broker.address}"\n[out]\nsignals = ["alarm"]\ntopic = "out/{{signal}}"\n'
    connector = cluster.connect("mqtt", set_up).says("retained_checked")
    if not lab.control:
        connector.stop()
    cluster.run("write", "load", 100, "--key", 7)
    if not lab.control:
        connector.start().says("retained_checked")
    need(lambda: any(it.get("value") is True for it in live.heard), "the alarm")
    if not write_only:
        broker.restart()
        need(lambda: connector.log().count("retained_checked") == 2, "the resend")
    late = Device(lab, broker, "late")
    time.sleep(3)
    print(*live.heard, sep="\n")
    truth = cluster.value("alarm")["keys"]
    got = {"live consumer": copy_of(live.heard), "new consumer": copy_of(late.heard)}
    return verdict(all(it == truth for it in got.values()), truth, got)


main(test)
