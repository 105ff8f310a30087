"""`wavefront watch`, and so the Rust sink, never gets its snapshot if that takes over 2.8 s to arrive.

It follows 100,000 signals through a tunnel of 4 Mbit/s, on which plain HTTP has the snapshot in about 5 s.
Needs root and nftables, which keeps the command to the tunnel. --control makes the tunnel 100 Mbit/s.
"""

import http.client
import subprocess
import time

from lib import CONTROL, FAR_GROUP, PROGRAM, Cluster, Tunnel, own_network, run

GRAPH = {"sources": [{"name": f"north/meter/{i}"} for i in range(100_000)]}


def main():
    own_network()
    with Cluster(GRAPH) as cluster:
        tunnel = Tunnel(cluster, 100, 100 if CONTROL else 4)
        started, link = time.time(), http.client.HTTPConnection(tunnel.address, timeout=60)
        link.request("GET", "/v1/subscribe?signals=north/*")
        next(line for line in link.getresponse() if line.startswith(b"data:"))
        link.close()
        print(f"plain HTTP has the snapshot after {time.time() - started:.1f} s")
        started, good = time.time(), "a snapshot of 100000 signals"
        try:
            words = [PROGRAM, "watch", "north/*", "--frames", "1", "--http", tunnel.address]
            done = subprocess.run(words, capture_output=True, text=True, timeout=40, group=FAR_GROUP)
        except subprocess.TimeoutExpired as late:
            return (
                good,
                f"nothing in 40 s and {tunnel.connections - 1} connections (it printed {late.stdout} and {late.stderr})",
            )
        print(f"watch ended after {time.time() - started:.1f} s {done.stderr}")
        return good, f"a snapshot of {len(done.stdout.splitlines())} signals"


run(main)
