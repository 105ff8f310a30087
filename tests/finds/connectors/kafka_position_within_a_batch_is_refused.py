"""Tansu's default store (memory) leaves out a batch if a fetch begins within it. A restarted input so misses the record that it
counted last, and stops as soon as the next batch comes. The command that it prints names too early an end, within that batch.

Needs confluent-kafka and Tansu. --control uses Tansu's sqlite store. With --other-log the topic really is made again, and the
printed command must skip all that it holds.
"""

# Also: --other-log

import re

from lib import *


def test(lab: Lab) -> bool:
    broker = Tansu(lab, {})
    if not lab.control:
        command = broker.process.command
        command[command.index("--storage-engine") + 1] = "memory://tansu/"
        broker.restart()
    broker.create("meters")
    cluster = Cluster(lab, {"sources": [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/meters/0"}]})
    set_up = f'name = "grid"\nserver = "{broker.address}"\n[[in]]\ntopic = "meters"\nsource = "wh"\n'
    connector = cluster.connect("kafka", set_up)

    def publish(value: int, count: int) -> None:
        broker.publish("meters", [value] * count, **{"linger.ms": 200})

    publish(1, 100)
    need(lambda: cluster.value("wh") == 100, "the records")
    connector.stop()
    if "--other-log" in sys.argv:
        broker.make_again("meters")
        publish(2, 150)
        publish(2, 50)
        connector.start()
        need(lambda: not connector.runs(), "the refusal")
        remedy = re.findall("`wavefront (write [^`]*)`", connector.log())
        return verdict(remedy == ["write kafka/grid/meters/0 200"], "a command with the end, 200", remedy)
    for total in 200, 300:
        # First it meets the new batch while it runs, and then at its start.
        if total == 200:
            connector.start().says("subscribed")
        publish(1, 100)
        if total == 300:
            connector.start()
        wait(lambda: cluster.value("wh") == total or not connector.runs())
        if (got := cluster.value("wh")) != total:
            break
        connector.stop()
    return verdict(got == 300, "wh = 300", f"wh = {got}; {connector.last_words()}")


main(test)
