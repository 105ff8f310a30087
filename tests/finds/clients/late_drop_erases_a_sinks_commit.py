"""A named sink is reset while one node is cut off for a second: drop_sink, then a new start and a commit. Both are answered.

The first copy of the drop waits in that node, and erases the commit when the link is back.
Needs the Python client, root and nftables. With --rust, PROGRAM must be driver.rs, built. --control leaves the cut out.
"""

# Also: --rust
import contextlib
import json
import subprocess
import sys
import time

import wavefront
from lib import CONTROL, PROGRAM, Cluster, cut, own_network, run


def main():
    own_network()
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}, groups=True) as cluster:
        for attempt in range(5):
            cluster.wait_ready()
            client, name, leader = wavefront.Client(cluster.http), f"billing-{attempt}", cluster.leader()
            drop = lambda: client.drop_sink(name)
            if "--rust" in sys.argv:
                rust = cluster.spawn(
                    [PROGRAM, "client", *cluster.http], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
                )
                ask = lambda order: print(json.dumps(order), file=rust.stdin, flush=True) or rust.stdout.readline()
                ask({"resolve": "m"})
                drop = lambda: ask({"drop_sink": name})
            with contextlib.nullcontext() if CONTROL else cut(cluster, leader):
                drop()
                with client.sink("m", name=name) as sink:
                    committed = next(sink).wave
                    sink.commit(committed)
                written = client.writer().write({"m": 7}).wave
            time.sleep(3)
            with client.sink("m", name=name) as sink:
                frame = next(sink)
            expected, got = (
                f"the frame of wave {written}",
                f"{'a snapshot' if frame.snapshot else 'the frame'} of wave {frame.wave}",
            )
            print(f"try {attempt + 1}: committed {committed}, and went on with {got}")
            if got != expected:
                break
        return expected, got


run(main)
