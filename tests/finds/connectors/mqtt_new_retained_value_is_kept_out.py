#!/usr/bin/env python3
"""A meter publishes the day's running total as retained, dated by the day's start, so each message revises the last.
While the connector is away its session is ended as the manual says, and the meter sends the day's final value, which the reading has never had.
The new subscription brings it. It must not be kept out as `corrected`, since nobody but the meter ever wrote.
With --back there are three values, 5, 7 and 5.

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
    wait(lambda: cluster.value("total") == final, 4)
    print(cluster.run("set-aside"))
    return verdict(cluster.value("total") == final, final, cluster.value("total"))


main(test)
