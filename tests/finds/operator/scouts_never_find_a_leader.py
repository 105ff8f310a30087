"""A majority that is in reach takes writes. Of 69 nodes, the 32 with the lowest ids are down, and the network is away for 5 s.
--control takes the 32 with the highest ids. Needs root.
"""

import ctypes

from lib import *


def loopback(state: str) -> None:
    subprocess.run(["ip", "link", "set", "lo", state], check=True)


def test(program: str, control: bool) -> tuple[bool, object, object]:
    if ctypes.CDLL(None).unshare(0x4000_0000):
        raise CannotRun("a network namespace needs root")
    loopback("up")
    cluster = Cluster(program, 69).found({"sources": [{"name": "ping", "merge": "sum"}]})
    batch = {"writer": "w", "seq": 2, "updates": [{"source": "ping", "value": 1}]}
    ids = {it["name"]: it["id"] for it in cluster.leader().status()["nodes"]}
    for node in sorted(cluster.nodes, key=lambda it: ids[it.name], reverse=control)[:32]:
        node.stop()
    cluster.write("w", 1, *batch["updates"])
    time.sleep(4)
    loopback("down")
    time.sleep(5)
    loopback("up")
    code, answer = cluster.ask("POST", "/v1/write", batch, 20)
    return code != 200, "a write within 20 s", answer


judged(test)
