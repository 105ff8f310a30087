"""Through a tunnel, the Rust writer never saves a batch that takes over 8 s to send.

A batch of 100,000 updates (1 MB) goes over 0.7 Mbit/s, which takes about 12 s. The kernel shapes the link, with a short queue.
PROGRAM must be driver.rs, built. Needs root, nftables and tc with htb. --control uses the same link without a tunnel.
"""

import json
import random
import select
import subprocess
import time

from lib import CONTROL, FAR_GROUP, PROGRAM, Cluster, Tunnel, own_network, run


def main():
    own_network()
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}, nodes=1) as cluster:
        address = cluster.http[0] if CONTROL else Tunnel(cluster, 10_000, 10_000).address
        lines = [
            "qdisc add dev lo root handle 1: htb",
            "class add dev lo parent 1: classid 1:1 htb rate 700kbit quantum 1514",
            "qdisc add dev lo parent 1:1 pfifo limit 20",
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {address.split(':')[1]} 0xffff flowid 1:1",
        ]
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
        subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)
        rust = cluster.spawn(
            [PROGRAM, "client", address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=FAR_GROUP
        )
        tell = lambda order: print(json.dumps(order), file=rust.stdin, flush=True)
        tell({"resolve": "m"})
        assert "Ok" in rust.stdout.readline()
        tell({"writer": {"id": 0, "name": "w", "next_seq": 1}})
        tell({"send": {"writer": 0, "tag": 0, "updates": [["m", random.getrandbits(50), 1] for _ in range(100_000)]}})
        started, answered = time.time(), select.select([rust.stdout], [], [], 90)[0]
        print(f"{time.time() - started:.0f} s")
        return "a receipt", "a receipt" if answered and "wave" in rust.stdout.readline() else "nothing in 90 s"


run(main)
