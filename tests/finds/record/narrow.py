"""Limits what each of lib.py's nodes sends to its peers, with tc, in the cluster's own namespace. Clients are not limited."""

import asyncio
import subprocess

from lib import Cluster, Service, now

QUEUE_MS, WATCHED_S = 50, 20


def narrow(cluster: Cluster, mbit: int) -> None:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "6000"], check=True)
    lines, rules = ["qdisc add dev lo root handle 1: htb"], []
    for node in cluster.nodes:
        name = f"1:{10 + node.number}"
        lines.append(f"class add dev lo parent 1: classid {name} htb rate {mbit}mbit quantum 6000")
        lines.append(f"qdisc add dev lo parent {name} bfifo limit {mbit * 125 * QUEUE_MS}")
        action = f'meta priority set "{name}"'
        for other in cluster.nodes:
            rules.append(cluster.dialled(node, other, "ct direction original", action))
            rules.append(cluster.dialled(other, node, "ct direction reply", action))
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)
    cluster.filter("postrouting", rules)


async def is_held_up(cluster: Cluster, service: Service, prompt_sinks: int) -> bool:
    """Whether a leader is elected, a node takes no write for 5 s, or a sink on one of the first nodes is 2 s late."""

    def elections() -> int:
        return sum(node.log().count("event=elected") for node in cluster.nodes)

    began, before = now(), elections()
    await asyncio.sleep(WATCHED_S)
    delays = [round(service.longest_delay(node, began, now()), 1) for node in cluster.nodes]
    waits = [round(service.longest_without_write(began, now(), [node]), 1) for node in cluster.nodes]
    elected = elections() - before
    print(f"by node: receipt to a sink of `x` {delays} s, longest without a write {waits} s; {elected} elections")
    return elected > 0 or max(waits) > 5 or max(delays[:prompt_sinks], default=0) > 2
