"""The broker refuses one message for the moment, with MQTT 5's reason "quota exceeded", and takes the next. The refused
change then comes after a later one of its signal, so a consumer that goes by the manual drops it.

Needs paho-mqtt and mosquitto. A proxy gives the one refusal in the broker's place. With --control it gives none.
"""

from lib import *


class RefusesOnce(Proxy):
    is_armed = False

    def pump(self, source, sink, gate):
        if gate is self.to_client:
            return super().pump(source, sink, gate)
        try:
            stream = source.makefile("rb")
            while head := stream.read(1):
                size = 0
                for shift in range(0, 28, 7):
                    head += stream.read(1)
                    size |= (head[-1] & 127) << shift
                    if head[-1] < 128:
                        break
                body = stream.read(size)
                if self.is_armed and head[0] >> 4 == 3 and b'"value":true' in body:
                    self.is_armed, at = False, 2 + int.from_bytes(body[:2], "big")
                    source.sendall(b"\x40\x03" + body[at : at + 2] + b"\x97")
                else:
                    sink.sendall(head + body)
        except OSError:
            pass
        time.sleep(0.1)
        self.close(source, sink)


def test(lab):
    alarm = {"name": "alarm", "kind": "threshold", "inputs": ["kw"], "params": {"on_above": 10, "off_below": 8}}
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "kw"}], "reactors": [alarm]})
    device, proxy = Device(lab, broker), RefusesOnce(lab, broker)
    set_up = f'name = "grid"\nserver = "{proxy.address}"\n[out]\nsignals = ["alarm"]\ntopic = "out/{{signal}}"\n'
    connector = cluster.connect("mqtt", set_up)
    need(lambda: device.heard, "the snapshot")
    time.sleep(1)
    # The pause only makes sure that both changes are in one run of waves.
    connector.child.send_signal(signal.SIGSTOP)
    proxy.is_armed = not lab.control
    cluster.run("write", "kw", 12)
    cluster.run("write", "kw", 4)
    time.sleep(0.1)
    connector.child.send_signal(signal.SIGCONT)
    need(lambda: any(message["value"] for message in device.heard), "the alarm")
    time.sleep(1)
    kept = device.heard[:1]
    for message in device.heard:
        kept += [message] * (message["wave"] > kept[-1]["wave"])
    got = [message["value"] for message in kept]
    return verdict(
        got == [False, True, False],
        [False, True, False],
        f"{got}, out of {[(message['wave'], message['value']) for message in device.heard]}",
    )


main(test)
