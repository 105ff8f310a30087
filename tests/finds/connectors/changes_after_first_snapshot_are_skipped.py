"""The connection breaks after consumers have had the first snapshot, but before the broker's acknowledgements are
back. The connector starts over with a newer snapshot, so an alarm that came and went in between is never sent.

Needs paho-mqtt and mosquitto. With --control the same break comes after the snapshot is acknowledged.
"""

from lib import *


class HoldsAfterConnack(Proxy):
    is_armed = True

    def pump(self, source, sink, gate):
        if gate is self.to_client and self.is_armed:
            self.is_armed = False
            sink.sendall(source.recv(1 << 16))
            gate.clear()
        super().pump(source, sink, gate)


def test(lab):
    alarm = {"name": "alarm", "kind": "threshold", "inputs": ["kw"], "params": {"on_above": 10, "off_below": 8}}
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "kw"}], "reactors": [alarm]})
    device, proxy = Device(lab, broker), (Proxy if lab.control else HoldsAfterConnack)(lab, broker)
    cluster.connect(
        "mqtt", f'name = "grid"\nserver = "{proxy.address}"\n[out]\nsignals = ["alarm"]\ntopic = "out/{{signal}}"\n'
    )
    need(lambda: device.heard, "the snapshot")
    time.sleep(1)
    proxy.to_client.clear()
    cluster.run("write", "kw", 12)
    cluster.run("write", "kw", 4)
    time.sleep(1)
    proxy.cut()

    def heard():
        return [value for _, value in sorted({(message["wave"], message["value"]) for message in device.heard})]

    wait(lambda: heard() == [False, True, False], 6)
    return verdict(heard() == [False, True, False], [False, True, False], heard())


main(test)
