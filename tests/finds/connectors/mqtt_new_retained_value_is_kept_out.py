#!/usr/bin/env python3
"""A meter publishes the day's running total as retained, dated by the day's start, so each message revises the last.
While the connector is away its session is ended as the manual says, and the meter sends the day's final value, which the reading has never had.
The new subscription brings it. It must not be kept out as a `conflict`, since nobody but the meter ever wrote.
With --back there are three values, 5, 7 and 5. The last is the same bytes as a repeat, so it must be listed as a `conflict`,
which a write with a higher revision settles.

Needs paho-mqtt and mosquitto. With --control the meter has sent 10 values before, and not 20.
"""

# Also: --back
from lib import *


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["wh"]}
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\nsource = "wh"\ntime = "at"\nvalue = "wh"\ntopic = "meter"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", set_up).says("subscribed")
    *values, final = [5, 7, 5 + lab.control] if "--back" in sys.argv else [*range(1, 11 if lab.control else 21), 500]
    for value in values:
        device.publish("meter", {"wh": value, "at": AN_HOUR_AGO_MS}, retain=True)
    need(lambda: cluster.value("total") == values[-1], "the readings")
    time.sleep(0.5)
    connector.stop()
    broker.end_session("wavefront-grid-in")
    device.publish("meter", {"wh": final, "at": AN_HOUR_AGO_MS}, retain=True)
    connector.start().says("subscribed")
    if final in values:
        if not (wait(cluster.conflicts, 10) == 1 and cluster.value("total") == values[-1]):
            return verdict(False, "7, and a conflict", cluster.run("set-aside"))
        cluster.write("operator", 1, [{"source": "wh", "value": final, "at_ms": AN_HOUR_AGO_MS, "revision": 1}])
    wait(lambda: cluster.value("total") == final, 4)
    print(cluster.run("set-aside"))
    return verdict(cluster.value("total") == final, final, cluster.value("total"))


main(test)
