"""A gateway's message of 20,000 readings (1 MB) takes about 35 s on the link of 256 kbit/s from the broker to the connector. The answer
to the connector's ping waits behind it, so the connector hangs up after 30 s, every time. Neither it nor any later message counts.

Needs paho-mqtt and mosquitto. It takes 40 s, and 75 s if the bug shows. --control sends the readings as ten messages.
"""

from lib import *

READINGS = 20_000


class Slow(Proxy):
    def pump(self, source, sink, gate):
        try:
            while data := source.recv(4096):
                time.sleep(len(data) / 32_000)
                sink.sendall(data)
        except OSError:
            pass
        self.close(source, sink)


def test(lab):
    broker, total = Mosquitto(lab), {"name": "total", "kind": "total", "inputs": ["meters"]}
    cluster = Cluster(lab, {"sources": [{"name": "meters", "merge": "sum_by_key"}], "reactors": [total]}, nodes=1)
    route = '[[in]]\ntopic = "meters"\nsource = "meters"\nvalue = "wh"\nkey = "meter"\ntime = "time_ms"\n'
    connector = cluster.connect("mqtt", f'name = "grid"\nserver = "{Slow(lab, broker).address}"\n{route}')
    connector.says("subscribed")
    device, size = Device(lab, broker), READINGS // 10 if lab.control else READINGS
    readings = [{"meter": n, "wh": 1, "time_ms": AN_HOUR_AGO_MS} for n in range(READINGS + 1)]
    for at in range(0, len(readings), size):
        device.publish("meters", readings[at : at + size])
    wait(lambda: time.sleep(1) or cluster.value("total") == len(readings), 70)
    got = cluster.value("total")
    hang_ups = connector.log().count('event="disconnected"')
    return verdict(got == len(readings), f"total = {len(readings)}", f"total = {got} after {hang_ups} hang-ups")


main(test)
