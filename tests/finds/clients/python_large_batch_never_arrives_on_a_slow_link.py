"""A Python write never ends if sending its batch takes over 0.35 s.

A batch of 50,000 readings (3.5 MB) goes over an uplink of 20 Mbit/s, on which plain HTTP has its receipt in 1.5 s.
Needs the Python client, root and tc with htb. --control makes the link 1,000 Mbit/s.
"""

import os
import subprocess
import time

import wavefront
from lib import CONTROL, Cluster, call, own_network, run

COUNT, MBIT = int(os.environ.get("COUNT", 50_000)), 1000 if CONTROL else float(os.environ.get("MBIT", 20))


def slow_uplink(cluster):
    lines = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit quantum 1514",
        f"qdisc add dev lo parent 1:1 pfifo limit {max(int(MBIT * 4), 20)}",
    ]  # about 50 ms
    lines += [
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {it.split(':')[1]} 0xffff flowid 1:1"
        for it in cluster.http
    ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def main():
    own_network()
    with Cluster({"sources": [{"name": name, "merge": "sum"} for name in ("meters/a", "meters/b")]}) as cluster:
        slow_uplink(cluster)
        at_ms, started = int(time.time() * 1000), time.time()
        updates = [{"source": "meters/a", "value": 1, "key": key, "at_ms": at_ms} for key in range(COUNT)]
        code, _ = call(cluster.http[0], "/v1/write", {"writer": "plain", "seq": 1, "updates": updates}, timeout=30)
        assert code == 200
        print(f"plain HTTP has its receipt after {time.time() - started:.1f} s")
        client, started = wavefront.Client(cluster.http), time.time()
        try:
            client.writer().write([wavefront.Update("meters/b", 1, key, at_ms) for key in range(COUNT)], timeout=30)
        except wavefront.Unsettled as error:
            print(error)
        print(f"the Python client ended after {time.time() - started:.1f} s")
        return COUNT, client.read("meters/b").values["meters/b"]


if __name__ == "__main__":
    run(main)
