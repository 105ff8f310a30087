"""A connector has checked one partition, and waits for another before it saves anything. It is paused, and the first
topic is made again, with more records. It then reads on in the middle of the new log, without a word.

With --control the topic only grows.
"""

from lib import *
from small_kafka import Log, SmallKafka


def test(lab):
    broker = SmallKafka(lab, "a", "b")
    sources = [{"name": "wh", "merge": "sum"}, {"name": "kafka/grid/a/0"}, {"name": "kafka/grid/b/0"}]
    cluster, (a, b) = Cluster(lab, {"sources": sources}, nodes=1), broker.logs.values()
    set_up = f'name = "grid"\nserver = "{broker.address}"\n'
    set_up += "".join(f'[[in]]\ntopic = "{topic}"\nsource = "wh"\n' for topic in "ab")
    a[0].append([1, 1])
    connector = cluster.connect("kafka", set_up)
    need(lambda: cluster.value("wh") == 2, "the first records")
    connector.stop()

    b[0].append([10])
    withheld, b[0].batches = b[0].batches, []
    connector.start().says("subscribed")
    a[0].asked.clear()
    need(lambda: a[0].asked.count(2) >= 3, "the check of the first partition")
    connector.child.send_signal(signal.SIGSTOP)
    if not lab.control:
        a[0] = Log()
    a[0].append([100] * 5)
    b[0].batches = withheld
    time.sleep(2)
    connector.child.send_signal(signal.SIGCONT)
    wait(lambda: not connector.runs() or cluster.value("wh") > 12, 30)
    got = cluster.value("wh"), "made again" in connector.log()
    return verdict(got == (512, False) if lab.control else got in [(2, True), (12, True)], "all, or a refusal", got)


main(test)
