"""A keyed signal has grown past the 250,000 keys that a snapshot holds, and the broker retains them all.
One run with --from-snapshot then erases the retained messages of keys that are still there, and does not send them again.
A key that changed while the connector was stopped must get its new value. With --removed the signal leaves the graph, and its keys must go.

Needs paho-mqtt and mosquitto. With --control the signal has 249,000 keys.
"""

# Also: --removed
from lib import *


def test(lab):
    used = {"name": "used", "kind": "total_by_key", "inputs": ["m"]}
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "m"}], "reactors": [used]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["used"]\ntopic = "out/{{signal}}"\n'
    keys = 249_000 if lab.control else 251_000
    cluster.write("w", 1, [{"source": "m", "key": 7, "value": 1}])
    watcher, connector = Device(lab, broker, listen="out/used/7"), cluster.connect("mqtt", set_up)
    need(lambda: watcher.heard, "the snapshot")
    for seq, first in enumerate(range(0, keys, 20_000), 2):
        cluster.write(
            "w", seq, [{"source": "m", "key": k, "value": 1} for k in range(first, min(first + 20_000, keys))]
        )
    cluster.write("x", 1, [{"source": "m", "key": 7, "value": 1}])
    need(lambda: watcher.heard[-1]["value"] == 3, "the keys", 150)

    def retained(name):
        late = Device(lab, broker, name, listen="out/used/1234")
        late.publish("out/used/1234", {})
        need(lambda: {} in late.heard, "the retained messages")
        return [message["value"] for message in late.heard if message]

    before = retained("a")
    if "--removed" in sys.argv:
        cluster.apply({"sources": [{"name": "m"}]})
        last = Device(lab, broker, "last", listen="out/used")
        need(lambda: any("removed" in got for got in last.heard), "the removal", 150)
        return verdict((before, after := retained("b")) == ([1], []), "key 1234 is erased", after)
    connector.stop()
    cluster.write("x", 2, [{"source": "m", "key": 1234, "value": 4}])
    connector = cluster.connect("mqtt", set_up, "--from-snapshot")
    for seq in range(1, 150):
        cluster.write("y", seq, [{"source": "m", "key": 7, "value": 1}])
        if wait(lambda: len({got["wave"] for got in watcher.heard if got["value"] > 3}) > 1, 1):
            break
    else:
        raise CannotRun("no change came")
    after = retained("b")
    print(connector.log()[-500:])
    return verdict((before, after) == ([1], [5]), "key 1234 is retained as 1, and then as 5", (before, after))


main(test)
