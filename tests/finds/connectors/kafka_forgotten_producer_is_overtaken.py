"""A broker has forgotten a quiet output's producer, and so takes its next batches in any order. It refuses one for the moment,
and takes the one after it. A consumer that goes by the manual then drops the earlier change.

Needs only Python: the broker is small_kafka.py. With --control it remembers the producer.
"""

import re
import struct

from lib import *
from small_kafka import Log, SmallKafka

NOT_ENOUGH_REPLICAS, OUT_OF_ORDER = 19, 45


class CheckedLog(Log):
    """It has one producer, and refuses the value 2 once."""

    next_sequence, has_refused = None, False

    def refusal(self, batch: bytes) -> int:
        sequence, count = struct.unpack_from(">ii", batch, 53)
        if b'"value":2' in batch and not self.has_refused:
            self.has_refused = True
            time.sleep(0.5)
            return NOT_ENOUGH_REPLICAS
        if self.next_sequence not in (None, sequence):
            return OUT_OF_ORDER
        self.next_sequence = sequence + count
        return 0


def test(lab: Lab) -> bool:
    broker, cluster = SmallKafka(lab, "out"), Cluster(lab, {"sources": [{"name": "load"}]}, nodes=1)
    broker.logs["out"] = [log := CheckedLog()]

    def values() -> list[int]:
        return [int(it) for _, batch in log.batches for it in re.findall(rb'"value":(\d)', batch)]

    set_up = f'name = "grid"\nserver = "{broker.address}"\n[out]\nsignals = ["load"]\ntopic = "out"\n'
    connector = cluster.connect("kafka", set_up + '[librdkafka]\n"batch.num.messages" = "1"\n')
    need(values, "the snapshot")
    cluster.run("write", "load", 1)
    need(lambda: 1 in values(), "the first change")
    if not lab.control:
        log.next_sequence = None
    # The pause only makes sure that both changes are in one run of waves.
    connector.child.send_signal(signal.SIGSTOP)
    cluster.run("write", "load", 2)
    cluster.run("write", "load", 3)
    time.sleep(0.1)
    connector.child.send_signal(signal.SIGCONT)
    wait(lambda: len(values()) >= 4 or not connector.runs())
    return verdict(values() == [0, 1, 2, 3], [0, 1, 2, 3], f"{values()}; {connector.last_words()}")


main(test)
