"""A second MQTT input with the same name is started 20 ms from the cluster, while the first, nearby, takes 200 messages a second.
It loses the race for the next `seq` every time, so it never takes over and logs nothing. The older one runs on with its old file.

Needs paho-mqtt, confluent-kafka, mosquitto, root and nftables, which keeps the second to its link.
--control has 2 messages a second. --both-far puts the first on the same link. --kafka uses Tansu, whose pauses let the second win.
"""

import queue
from types import SimpleNamespace

from confluent_kafka import Producer
from lib import *

FAR_GROUP, ONE_WAY_S = 6000, 0.01


class Far(Proxy):
    def pump(self, source, sink, gate):
        on_the_way = queue.SimpleQueue()

        def deliver():
            try:
                while item := on_the_way.get():
                    time.sleep(max(item[0] - time.monotonic(), 0))
                    sink.sendall(item[1])
            except OSError:
                pass
            self.close(source, sink)

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                on_the_way.put((time.monotonic() + ONE_WAY_S, data))
        except OSError:
            pass
        on_the_way.put(None)


def test(lab):
    protocol = "kafka" if "--kafka" in sys.argv else "mqtt"
    broker = Mosquitto(lab) if protocol == "mqtt" else Tansu(lab, {"meters": 1})
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    ports = [node["http"].split(":")[-1] for node in cluster.nodes]
    rule = f"meta skgid {FAR_GROUP} tcp dport {{ {','.join(ports)} }} drop"
    table = f"table inet far {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    link = Far(lab, SimpleNamespace(port=int(ports[0])))
    route = '[[in]]\ntopic = "meters"\nsource = "wh"\nat_least_once = true\n'
    file = lab.file("in.toml", f'name = "grid"\nserver = "{broker.address}"\n{route}')

    def start(name, is_far):
        address, options = (link.address, {"group": FAR_GROUP}) if is_far else (cluster.nodes[0]["http"], {})
        return Process(lab, name, lab.wavefront, "connect", protocol, file, "--http", address, **options)

    def send():
        client = Device(lab, broker) if protocol == "mqtt" else Producer({"bootstrap.servers": broker.address})
        while not done.wait(0.5 if lab.control else 0.005):
            client.publish("meters", 1, settle=False) if protocol == "mqtt" else client.produce("meters", b"1")

    older, done = start("older", "--both-far" in sys.argv).says("subscribed"), threading.Event()
    threading.Thread(target=send, daemon=True).start()
    lab.callback(done.set)
    need(lambda: cluster.value("wh") > 1, "records")
    newer, started = start("newer", True), time.monotonic()
    wait(lambda: not older.runs() or not newer.runs(), 30)
    got = f"after {time.monotonic() - started:.0f} s, older: {older.last_words()}; newer: {newer.last_words()}"
    return verdict(not older.runs() and newer.runs(), "the older stops", got)


if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
import lib

# The nodes listen here, and the network is this script's own.
lib.HOST = HOST = "127.0.0.1"
main(test)
