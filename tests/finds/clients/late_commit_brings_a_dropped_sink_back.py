"""A named sink commits and is then dropped, while one node is cut off for a second. Both calls are answered.

The first copy of the commit waits in that node, and makes the sink again. It pins history, and the next start has no snapshot.
Needs the Python client, root and nftables. --control leaves the cut out.
"""

import contextlib
import time

import wavefront
from lib import CONTROL, Cluster, cut, own_network, run


def main():
    own_network()
    with Cluster({"sources": [{"name": "m", "initial": 5}]}, groups=True) as cluster:
        for attempt in range(5):
            cluster.wait_ready()
            client, name, leader = wavefront.Client(cluster.http), f"billing-{attempt}", cluster.leader()
            with client.sink("m", name=name) as sink:
                wave = next(sink).wave
                with contextlib.nullcontext() if CONTROL else cut(cluster, leader):
                    sink.commit(wave)
                    client.drop_sink(name)
            time.sleep(3)
            listed = [it["name"] for it in cluster.status(cluster.leader()).get("sinks") or []]
            with client.sink("m", name=name) as sink:
                frame = sink.next(timeout=3)
            got = {"sinks": listed, "first": frame and frame.values}
            if listed:
                break
        return {"sinks": [], "first": {"m": 5}}, got


run(main)
