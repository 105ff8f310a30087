"""Tansu with its default store (memory) reports too early an end. The input reads past that end, but refuses its own
position at the next session: here after a pause of 1.5 s. The command that it prints "counts nothing twice", and counts records twice.

Needs confluent-kafka and Tansu. --control uses Tansu's sqlite store.
"""

import re

from lib import *


def test(lab):
    broker = Tansu(lab, {})
    if not lab.control:
        command = broker.process.command
        command[command.index("--storage-engine") + 1] = "memory://tansu/"
        broker.restart()
    broker.create("meters")
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    connector = cluster.connect("kafka", set_up).says("subscribed")
    broker.publish("meters", [1] * 100, **{"linger.ms": 200})
    need(lambda: cluster.value("wh") == 100, "the records")
    connector.child.send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    connector.child.send_signal(signal.SIGCONT)
    said = "it runs on"
    if wait(lambda: not connector.runs(), 4):
        said = connector.last_words()
        cluster.run(*re.search("`wavefront (write [^`]*)`", said)[1].split())
        connector.start().says("subscribed")
        wait(lambda: cluster.value("wh") != 100, 4)
    got = f"wh = {cluster.value('wh')}; {said}"
    return verdict(got == "wh = 100; it runs on", "wh = 100; it runs on", got)


main(test)
