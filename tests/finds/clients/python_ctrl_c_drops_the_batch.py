"""Ctrl-C comes while the Python writer encodes a large batch. The program calls `settle()`, as it is told to, and the batch is lost.

Needs the Python client. --control has Ctrl-C come later, while the writer waits for a paused node.
"""

import os
import signal
import time

import wavefront
from lib import CONTROL, Cluster, run


def main():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}, nodes=1) as cluster:
        client = wavefront.Client(cluster.http)
        writer, batch = client.writer(), [wavefront.Update("m", 1, key=key) for key in range(100_000)]
        if CONTROL:
            cluster.pause(0)
        cluster.spawn(["sh", "-c", f"sleep {3 if CONTROL else 0.02}; kill -INT {os.getpid()}"])
        try:
            writer.write(batch)
            time.sleep(5)
        except KeyboardInterrupt:
            cluster.resume(0)
            print("settle() gives", writer.settle())
        return len(batch), client.read("m").get("m", int)


run(main)
