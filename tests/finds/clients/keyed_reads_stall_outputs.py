"""Three clients read 20 keyed signals, each within the limit of 250,000 keys. Writes and other sinks wait for them.

Needs only the program, and about 4 GB of memory. --control has the readers name 100 keys.
"""

import http.client
import json
import random
import threading
import time

from lib import CONTROL, Cluster, call, run

SIGNALS, KEYS, READERS = 20, 200_000, 3
GRAPH = {
    "sources": [{"name": "alarm"}, {"name": "meters", "merge": "sum"}],
    "reactors": [{"name": f"bills/{i}", "kind": "total_by_key", "inputs": ["meters"]} for i in range(SIGNALS)],
}


def write(address, seq, updates):
    while call(address, "/v1/write", {"writer": "w", "seq": seq, "updates": updates}, timeout=60)[0] != 200:
        time.sleep(0.05)


def main():
    with Cluster(GRAPH) as cluster:
        seq, seen, acknowledged, slowest, is_over, reads = 0, {}, {}, 0, threading.Event(), []
        for first in range(0, KEYS, 10_000):
            write(
                cluster.http[0],
                seq := seq + 1,
                [
                    {"source": "meters", "key": key, "value": random.randrange(10**9)}
                    for key in range(first, first + 10_000)
                ],
            )
            call(cluster.http[0], "/v1/read?signals=bills/*&keys=1", timeout=60)
        time.sleep(5)
        cluster.wait_ready([0, 1, 2])
        count_elections = lambda: sum(log.read_text().count("event=elected") for log in cluster.top.glob("n*.log"))
        earlier = count_elections()

        def follow():
            after = ""
            while not is_over.is_set():
                try:
                    link = http.client.HTTPConnection(cluster.http[1], timeout=60)
                    link.request("GET", "/v1/subscribe?signals=alarm" + after)
                    for line in link.getresponse():
                        if line.startswith(b"data:"):
                            frame = json.loads(line[5:])
                            seen.setdefault(frame["values"]["alarm"], time.time())
                            after = f"&after={frame['wave']}"
                except (OSError, http.client.HTTPException):
                    time.sleep(0.1)

        def read(address):
            while not is_over.is_set():
                try:
                    link = http.client.HTTPConnection(address, timeout=60)
                    link.request(
                        "GET", "/v1/read?signals=bills/*" + ("&keys=" + ",".join(map(str, range(100)))) * CONTROL
                    )
                    answer = link.getresponse()
                    reads.append((answer.status, len(answer.read())))
                except (OSError, http.client.HTTPException):
                    pass
                time.sleep(0.05)

        threading.Thread(target=follow, daemon=True).start()
        time.sleep(1)
        for reader in range(READERS):
            threading.Thread(target=read, args=(cluster.http[reader % 3],), daemon=True).start()
        until = time.time() + 20
        while time.time() < until:
            started = time.time()
            write(cluster.http[1], seq := seq + 1, [{"source": "alarm", "value": seq}])
            acknowledged[seq], slowest = time.time(), max(slowest, time.time() - started)
            time.sleep(0.1)
        time.sleep(3)
        is_over.set()
        worst = max(seen.get(seq, time.time()) - at for seq, at in acknowledged.items())
        elections = count_elections() - earlier
        outcome = f"slowest write {slowest:.2f} s, slowest frame {worst:.2f} s, {elections} elections"
        print(f"{len(reads)} reads of up to {max(size for _, size in reads)} bytes; {outcome}")
        good = "no election, and writes and frames within 2 s"
        return good, good if max(slowest, worst) <= 2 and not elections else outcome


run(main)
