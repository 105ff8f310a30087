"""An MQTT input names a wrong field, and sets all its messages aside. A mended one of that name is started. The older one's batches are
empty, as the newer one's claims are, so each passes for a repeat of the other. The mended one stops, and the broken one runs on.

Needs paho-mqtt and mosquitto. With --control the older has a `set_aside_counter`, so its
batches are not empty.
"""

from lib import *


def test(lab):
    broker = Mosquitto(lab)
    cluster = Cluster(lab, {"sources": [{"name": "m", "merge": "sum_by_key"}, {"name": "unusable", "merge": "sum"}]})
    head = f'name = "grid"\nserver = "{broker.address}"\n' + 'set_aside_counter = "unusable"\n' * lab.control
    route = '[[in]]\ntopic = "meters"\nsource = "m"\nvalue = "{}"\ntime = "at"\n'.format
    older, device, done = cluster.connect("mqtt", head + route("watt")), Device(lab, broker), threading.Event()
    older.says("subscribed")

    def send():
        for n in range(100_000):
            if done.wait(0.002):
                return
            device.publish("meters", {"wh": 1, "at": AN_HOUR_AGO_MS + n}, settle=False)

    threading.Thread(target=send, daemon=True).start()
    lab.callback(done.set)
    older.says("set_aside")
    time.sleep(1)
    newer = cluster.connect("mqtt", head + route("wh"))
    wait(lambda: not older.runs() or not newer.runs(), 20)
    got = f"the older runs: {older.runs()}; the newer: {newer.last_words()}"
    return verdict(newer.runs() and not older.runs(), "the older stops", got)


main(test)
