"""An edit changes a source's merge, and the next undoes it. A batch is refused in between, and the connector, which
finds its own graph in force again, must go on. It depends on timing. In the control no graph comes twice.

Needs paho-mqtt and mosquitto.
"""

from lib import *


def test(lab):
    def graph(n: int) -> dict:
        return {"sources": [{"name": "x", "merge": ["last", "sum"][n % 2]}, {"name": f"other{n * lab.control}"}]}

    cluster, broker = Cluster(lab, graph(0)), Mosquitto(lab)
    route = '[[in]]\ntopic = "t"\nsource = "x"\nat_least_once = true\n'
    connector = cluster.connect("mqtt", f'name = "m"\nserver = "{broker.address}"\n{route}').says("subscribed")
    device, end, edits = Device(lab, broker), time.time() + 25, 0

    def publish() -> None:
        while time.time() < end and connector.runs():
            device.publish("t", 1, settle=False)
            # As on a busy machine.
            connector.child.send_signal(signal.SIGSTOP), time.sleep(0.03)
            connector.child.send_signal(signal.SIGCONT), time.sleep(0.002)

    threading.Thread(target=publish, daemon=True).start()
    while time.time() < end and connector.runs():
        cluster.apply(graph(edits := edits + 1))
    return verdict(connector.runs(), "it runs", f"after {edits} edits: {connector.last_words()}")


main(test)
