"""Two threads share a Python writer through a short outage. One gets a receipt for a batch that was never sent.

Needs the Python client. --control leaves the outage out.
"""

import threading
import time

import wavefront
from lib import CONTROL, Cluster, run


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}) as cluster:
        client = wavefront.Client(cluster.http)
        writer, reported = client.writer(), {}

        def save(value):
            """As docs/python.md has it: after `Unsettled`, call `settle()`, and do not write the batch again."""
            try:
                receipt = writer.write({"m": value}, timeout=1)
            except wavefront.Unsettled:
                # It reports the outage, say, before it goes on.
                time.sleep(3 if value == 1 else 0)
                receipt = writer.settle()
            except wavefront.Error as error:
                return print(f"the write of {value} was refused: {error!r}")
            reported[value] = receipt

        for n in () if CONTROL else (1, 2):
            cluster.pause(n)
        threads = [threading.Thread(target=save, args=(value,), daemon=True) for value in (1, 1000)]
        for thread in threads:
            thread.start()
            time.sleep(0.2)
        time.sleep(2)
        cluster.resume(1), cluster.resume(2)
        for thread in threads:
            thread.join(30)
        print("what each thread was told:", reported)
        # None from settle() says that nothing is open any more.
        return sum(reported), client.read("m").get("m", int)


run(main)
