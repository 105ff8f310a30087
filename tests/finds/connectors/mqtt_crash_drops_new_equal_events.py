#!/usr/bin/env python3
"""A meter sends a message for each pulse, dated by its quarter of an hour, to a `sum`
source with `at_least_once`. mosquitto crashes after all 50 so far have counted. It keeps the session, and goes on from the packet
number that it last saved. The next 50 pulses are new, and published after the crash, but have known hashes, and are dropped.

Needs paho-mqtt and mosquitto. With --control the broker is stopped cleanly.
With --resent their first delivery is lost, so they come with the DUP flag, just as repeats of the first 50 would.
"""

# Also: --resent
from lib import *


def test(lab):
    broker = Mosquitto(lab)
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}], "reactors": []}, nodes=1)
    route = '[[in]]\ntopic = "pulse"\nsource = "wh"\nvalue = "wh"\ntime = "at"\nat_least_once = true\n'
    device, proxy = Device(lab, broker), Proxy(lab, broker)
    address = proxy.address if "--resent" in sys.argv else broker.address
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{address}"\n{route}').says("subscribed")
    broker.process.child.send_signal(signal.SIGUSR1)
    need((lab.folder / "mosquitto.db").exists, "the broker to save")

    def pulses(count):
        for _ in range(count):
            device.publish("pulse", {"wh": 1, "at": AN_HOUR_AGO_MS - AN_HOUR_AGO_MS % 900_000})

    pulses(50)
    need(lambda: cluster.value("wh") == 50, "the first pulses")
    time.sleep(0.5)
    broker.restart(signal.SIGTERM if lab.control else signal.SIGKILL)
    need(lambda: connector.log().count("subscribed") == 2 and "as device" in broker.process.log(), "both")
    proxy.to_client.clear()
    pulses(60)
    proxy.cut()
    wait(lambda: cluster.value("wh") >= 110, 6)
    got = cluster.value("wh")
    return verdict(got >= 110, "at least 110", f"{got}, {len(cluster.set_aside('mqtt'))} set aside")


main(test)
