#!/usr/bin/env python3
"""Two connectors, each with a name of its own, read different fields of one topic,
and list what they cannot use in one `set_aside_file`. One is restarted while 100 messages come. It finds the other's hashes,
takes its whole backlog for repeats, and acknowledges it: not saved, not listed, not logged.
With --suffix the two files differ, but only in their endings: `aside.power` and `aside.energy`.

Needs paho-mqtt and mosquitto. With --control each has its default file.
"""

# Also: --suffix
from lib import *


def test(lab):
    names = ["power", "energy"]
    graph = {
        "sources": [{"name": name} for name in names],
        "reactors": [{"name": f"total/{name}", "kind": "total", "inputs": [name]} for name in names],
    }
    broker, cluster = Mosquitto(lab), Cluster(lab, graph, nodes=1)

    def connect(name):
        file = f"aside.{name}" if "--suffix" in sys.argv else "aside.jsonl"
        aside = "" if lab.control else f'set_aside_file = "{file}"\n'
        route = f'[[in]]\ntopic = "meter"\nsource = "{name}"\nvalue = "{name}"\ntime = "at"\n'
        set_up = lab.file(f"{name}.toml", f'name = "{name}"\nserver = "{broker.address}"\n{aside}{route}')
        return cluster.start(name, "connect", "mqtt", set_up).says("subscribed")

    def publish(numbers):
        for n in numbers:
            device.publish("meter", {"power": 1, "energy": 1, "at": AN_HOUR_AGO_MS + n})

    def totals():
        return [cluster.value(f"total/{name}") for name in names]

    device, (_, energy) = Device(lab, broker), map(connect, names)
    publish(range(10))
    need(lambda: totals() == [10, 10], "the first messages")
    energy.stop(signal.SIGTERM)
    publish(range(10, 110))
    need(lambda: totals() == [110, 10], "the other connector")
    time.sleep(0.5)
    energy.start().says("subscribed")
    publish([110])
    wait(lambda: totals() == [111, 111], 8)
    listed = cluster.run("connect", "mqtt", "energy.toml", "--set-aside").splitlines()
    return verdict(totals() == [111, 111], [111, 111], f"{totals()}, {len(listed)} set aside")


main(test)
