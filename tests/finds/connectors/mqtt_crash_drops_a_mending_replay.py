#!/usr/bin/env python3
"""A gateway's readings count with the wrong field. mosquitto crashes, and hands out the same packet numbers once more. The operator
mends the file, and the gateway sends its readings again, one of them with a correction. They pass for repeats, and mend nothing.
With --repeated they were set aside, and the broker itself sends them again after the mending.
What would replace a value from before the mending could be a broker's repeat. So it must be listed as a `conflict`, and must count
once the gateway sends it with a higher revision.

Needs paho-mqtt and mosquitto. With --control the broker is stopped cleanly, and the gateway sends them again.
"""

# Also: --repeated
from lib import *


def test(lab: Lab) -> bool:
    is_repeated, total = "--repeated" in sys.argv, {"name": "total", "kind": "total", "inputs": ["wh"]}
    broker = Mosquitto(lab, "autosave_interval 600")
    cluster = Cluster(lab, {"sources": [{"name": "wh"}], "reactors": [total]}, nodes=1)
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meter"\nsource = "wh"\ntime = "at"\n'
    set_up += 'revision = "r"\n'
    device = Device(lab, broker)
    connector = cluster.connect("mqtt", set_up + f'value = "{"mwh" if is_repeated else "kwh"}"\n').says("subscribed")

    def upload(is_revised: bool = False) -> None:
        for number, (n, kwh) in enumerate([(0, 1), (1, 9), (1, 2), (2, 4)], 1):
            device.publish("meter", {"wh": 1000 * kwh, "kwh": kwh, "at": AN_HOUR_AGO_MS + n, "r": number * is_revised})

    connector.child.send_signal(signal.SIGSTOP)
    if is_repeated:
        upload()
    broker.process.child.send_signal(signal.SIGUSR1)
    need((lab.folder / "mosquitto.db").exists, "the broker to save")
    connector.child.send_signal(signal.SIGCONT)
    if not is_repeated:
        upload()
    need(lambda: len(cluster.set_aside("mqtt")) == 4 or cluster.value("total") == 7, "the first upload")
    time.sleep(0.5)
    connector.stop()
    broker.restart(signal.SIGTERM if lab.control else signal.SIGKILL)
    cluster.connect("mqtt", set_up + 'value = "wh"\n').says("subscribed")
    need(lambda: "as device" in broker.process.log(), "the gateway")
    if lab.control or not is_repeated:
        upload()
    expected = (14_000, 1) if is_repeated else (7, 4)
    if not wait(lambda: (cluster.value("total"), cluster.conflicts()) == expected, 10):
        return verdict(False, expected, (cluster.value("total"), cluster.run("set-aside")))
    upload(is_revised=True)
    wait(lambda: cluster.value("total") == 7000, 10)
    return verdict(cluster.value("total") == 7000, 7000, cluster.value("total"))


main(test)
