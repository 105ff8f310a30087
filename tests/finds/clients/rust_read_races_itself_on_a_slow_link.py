"""`wavefront read`, and so the Rust client's `read`, fails though its answer needs only 2 of its 10 s.

It reads 100,000 signals over a downlink of 10 Mbit/s. Needs root and tc with htb. --control makes the link 1,000 Mbit/s.
"""

import os
import subprocess
import time

from lib import CONTROL, Cluster, call, own_network, run

MBIT = 1000 if CONTROL else float(os.environ.get("MBIT", 10))


def main():
    own_network()
    with Cluster({"sources": [{"name": f"north/meter/{i}"} for i in range(100_000)]}) as cluster:
        lines = [
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit quantum 1514",
            f"qdisc add dev lo parent 1:1 pfifo limit {int(MBIT * 4)}",
        ]
        lines += [
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {it.split(':')[1]} 0xffff flowid 1:1"
            for it in cluster.http
        ]
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
        subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)
        started = time.time()
        assert call(cluster.http[0], "/v1/read?signals=north/*")[0] == 200
        print(f"plain HTTP has it after {time.time() - started:.1f} s")
        started, done = time.time(), cluster.command("read", "north/*")
        print(f"read ended after {time.time() - started:.1f} s", done.stderr)
        return 100_000, len(done.stdout.splitlines())


run(main)
