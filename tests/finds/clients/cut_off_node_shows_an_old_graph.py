"""`GET /v1/graph` is "the graph in force", but a node that is cut off answers 200 with an older one, for as long as that lasts.

Needs root and nftables. It passes on 503. --control leaves the cut out.
"""

import contextlib
import time

from lib import CONTROL, Cluster, call, cut, own_network, run


def main():
    own_network()
    with Cluster({"sources": [{"name": "old"}]}, groups=True) as cluster:
        leader = cluster.leader()
        node = (leader + 1) % 3
        with contextlib.nullcontext() if CONTROL else cut(cluster, node):
            cluster.edit({"sources": [{"name": "new"}]}, leader)
            time.sleep(10)
            code, answer = call(cluster.http[node], "/v1/graph", timeout=40)
        return ["new", "old"], ["new", "old"] if code == 503 else sorted(
            it["name"] for it in answer["graph"]["sources"]
        )


run(main)
