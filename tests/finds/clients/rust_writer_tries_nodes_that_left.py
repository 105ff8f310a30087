"""A Rust client never forgets a node that was drained. After many were replaced, a lost leader holds up its writer
while it tries their addresses one by one. A client that connected later goes on at once.

The cluster has three nodes throughout. Packets to the machines that are gone are dropped.
PROGRAM must be driver.rs, built. Needs root and nftables. With --control the client connects after the replacements.
With --python it uses the Python client, and any PROGRAM.
"""

# Also: --python
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, PROGRAM, Cluster, free_port, own_network, run

REPLACED = int(os.environ.get("REPLACED", 24))


def connect(cluster, live, name):
    if "--python" in sys.argv:
        import wavefront

        writer = wavefront.Client([cluster.http[n] for n in live]).writer()
        return lambda: round(-time.time() + (writer.write({"m": 1}) and time.time()), 1)
    rust = cluster.spawn(
        [PROGRAM, "client", *(cluster.http[n] for n in live)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    tell = lambda order: print(json.dumps(order), file=rust.stdin, flush=True)
    tell({"resolve": "m"}), rust.stdout.readline()
    tell({"writer": {"id": 0, "name": name, "next_seq": 1}})

    def write():
        started = time.time()
        tell({"send": {"writer": 0, "tag": 0, "updates": [["m", 0, 1]]}})
        assert "wave" in json.loads(rust.stdout.readline())
        return round(time.time() - started, 1)

    return write


def main():
    own_network()
    nft = lambda text: subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
    nft("table inet gone { chain out { type filter hook output priority 0; }; }")
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}) as cluster:
        live = [0, 1, 2]
        writers = [] if CONTROL else [connect(cluster, live, f"w{n}") for n in range(8)]
        for new in range(3, 3 + REPLACED):
            cluster.peer.append(free_port()), cluster.http.append(f"127.0.0.1:{free_port()}")
            cluster.start(new), cluster.wait_ready([new])
            time.sleep(1.5)
            [write() for write in writers]
            old = next(n for n in live if n != cluster.leader(new))
            live = [n for n in live if n != old] + [new]
            subprocess.run(
                [PROGRAM, "drain", f"n{old}", "--http", cluster.http[new]], check=True, capture_output=True, timeout=60
            )
            cluster.processes[old].wait(60)
            nft(f"add rule inet gone out tcp dport {cluster.http[old].split(':')[1]} drop")
            [write() for write in writers]
        writers = writers or [connect(cluster, live, f"w{n}") for n in range(8)]
        time.sleep(10)
        assert cluster.status(live[0])["health"] == "healthy" and max(write() for write in writers) < 1
        cluster.kill(cluster.leader(live[0]))
        waits = list(ThreadPoolExecutor(8).map(lambda write: write(), writers))
        print("seconds until each of eight clients had its receipt:", waits)
        return "none waits over 5 s", "none waits over 5 s" if max(waits) <= 5 else f"one waited {max(waits)} s"


run(main)
