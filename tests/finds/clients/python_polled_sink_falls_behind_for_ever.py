"""A program empties its sink once a second, with `while frame := sink.next(timeout=0)`. Each call takes only one
of the empty frames that wait, and says None. On an idle cluster, the sink falls behind by 3 waves a second.

Needs the Python client. --control uses timeout=0.05.
"""

import time

import wavefront
from lib import CONTROL, Cluster, run


def main():
    with Cluster({"sources": [{"name": "alarm", "type": "bool"}]}) as cluster:
        client = wavefront.Client(cluster.http)
        sink, written = client.sink("alarm"), None
        next(sink)
        for second in range(70):
            if second == 10:
                receipt, written = client.writer().write({"alarm": True}), time.time()
            time.sleep(1)
            while frame := sink.next(timeout=0.05 if CONTROL else 0):
                late = time.time() - written
                return "within 2 s", "within 2 s" if late < 2 else f"wave {frame.wave} after {late:.0f} s"
        return "within 2 s", f"nothing in 60 s: the sink is at wave {sink.position}, and the alarm at {receipt.wave}"


run(main)
