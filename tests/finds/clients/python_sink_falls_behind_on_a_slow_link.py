"""A Python sink follows 4,000 signals that change every 2.1 s, through a tunnel of 0.5 Mbit/s. A frame takes 1.5 s, so plain
HTTP keeps up. The sink takes each arriving frame for silence, fetches it on two more subscriptions, and falls ever further behind.

Needs the Python client, root and nftables. --control reads the same stream with plain HTTP.
"""

import subprocess
import sys
import time

from lib import CONTROL, FAR_GROUP, Cluster, Tunnel, call, own_network, run

WRITES = 16
GRAPH = {
    "sources": [{"name": "price"}],
    "reactors": [{"name": f"north/meter/{i}", "kind": "sum", "inputs": ["price"]} for i in range(4000)],
}
SINK = """
import sys, time, wavefront
for frame in wavefront.Client(sys.argv[1]).sink("north/*"):
    print(round(time.time() - frame.time_ms / 1000, 1), flush=True)
"""
PLAIN = """
import http.client, json, sys, time
link = http.client.HTTPConnection(sys.argv[1])
link.request("GET", "/v1/subscribe?signals=north/*")
for line in link.getresponse():
    if line.startswith(b"data:"):
        print(round(time.time() - json.loads(line[5:])["time_ms"] / 1000, 1), flush=True)
"""


def main():
    own_network()
    with Cluster(GRAPH) as cluster:
        tunnel = Tunnel(cluster, 100, 0.5)
        words = [sys.executable, "-c", PLAIN if CONTROL else SINK, tunnel.address]
        reader = cluster.spawn(words, group=FAR_GROUP, stdout=subprocess.PIPE, text=True)
        assert reader.stdout.readline(), "no snapshot"
        time.sleep(2)
        for seq in range(1, WRITES + 1):
            batch = {"writer": "w", "seq": seq, "updates": [{"source": "price", "value": 1000 + seq}]}
            assert call(cluster.http[0], "/v1/write", batch)[0] == 200
            time.sleep(2.1)
        time.sleep(4)
        reader.kill()
        delays = reader.stdout.read().split()
        print(f"seconds behind: {' '.join(delays)}; {tunnel.connections} connections")
        return f"{WRITES} frames", f"{len(delays)} frames"


run(main)
