"""Edits change a source's merge while nodes pause and restart, one of them of the release before. One node refuses a batch, and a
paused one then saves its earlier sending. The connector must go on, and count each reading once. It depends on timing.

Needs paho-mqtt, mosquitto and WAVEFRONT_0_6_0. In the control all nodes are of this release.
"""

import random

from lib import *

ROUTE = '[[in]]\ntopic = "t"\nsource = "{s}"\nvalue = "v"\ntime = "at"\nat_least_once = true\n'


def graph(edits: int) -> dict:
    sources = [{"name": "wh"}, {"name": "x", "merge": ["last", "sum"][edits % 2]}, {"name": f"a{edits}"}]
    return {"sources": sources, "reactors": [{"name": "total", "kind": "total", "inputs": ["wh"]}]}


def test(lab: Lab) -> bool:
    broker, new = Mosquitto(lab), lab.wavefront
    lab.wavefront = new if lab.control else os.environ["WAVEFRONT_0_6_0"]
    cluster, lab.wavefront = Cluster(lab, graph(0)), new
    for node in cluster.nodes[1:]:
        node["command"][0] = new
        cluster.restart([node])
    connector = cluster.connect("mqtt", f'name = "k"\nserver = "{broker.address}"\n{ROUTE}').says("subscribed")
    device, end, sent, deaths = Device(lab, broker), time.time() + 50, [], []

    def publish() -> None:
        while time.time() < end:
            value, at = random.randrange(1, 999), int(time.time() * 1000)
            device.publish("t", [{"s": "wh", "v": value, "at": at}, {"s": "x", "v": 1, "at": at}])
            sent.append(value)
            time.sleep(0.02)

    def edit() -> None:
        edits = 0
        while time.time() < end:
            try:
                cluster.apply(graph(edits + 1))
                edits += 1
            except CannotRun:
                time.sleep(0.2)
        print(edits, "edits")

    def revive() -> None:
        if not connector.runs():
            deaths.append(connector.last_words())
            connector.start()

    threads = [threading.Thread(target=job) for job in (publish, edit)]
    for thread in threads:
        thread.start()
    while time.time() < end:
        time.sleep(0.4)
        revive()
        nodes = [random.choice(cluster.nodes)]
        if random.random() < 0.2:
            cluster.restart(nodes)
        else:
            cluster.send(signal.SIGSTOP, nodes)
            time.sleep(random.random() * 0.8)
            cluster.send(signal.SIGCONT, nodes)
    for thread in threads:
        thread.join()
    revive()
    wait(lambda: cluster.value("total") == sum(sent), 20)
    expected, got = (sum(sent), []), (cluster.value("total"), deaths)
    return verdict(got == expected, expected, got)


main(test)
