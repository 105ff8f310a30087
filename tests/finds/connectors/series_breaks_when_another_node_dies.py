#!/usr/bin/env python3
"""A series that one cell answers breaks off when a node other than its client's is killed.

Promise: a scan survives the loss of any node except its client's (docs/readers.md).
Three nodes take writes. 40 slow readers ask two of them for the hourly use of all feeders, and the third is killed.
--control asks for the same rows by meter, which come from several cells.
"""

import collections
import http.client

from lib import *

H, D = 3_600_000, 86_400_000
T0 = int(time.time() * 1000) // D * D - 30 * D
KEYS, HOURS = 600, 600
GRAPH = {
    "keys": {"m": {"expected": 2000, "retain_days": 60}, "f": {"expected": 2000, "retain_days": 60}},
    "sources": [{"name": "dial", "per": "m"}, {"name": "feeder_of", "per": "m"}],
    "reactors": [
        {"name": "used", "kind": "register", "inputs": ["dial"], "per": "m"},
        {"name": "feeder", "kind": "group_sum", "inputs": ["feeder_of", "used"], "per": "f"},
        {
            "name": "hour",
            "kind": "so_far",
            "inputs": ["feeder"],
            "per": "f",
            "params": {"zone": "UTC", "period": "hour"},
        },
    ],
}


def ask(node, path):
    connection = http.client.HTTPConnection(node["http"], timeout=60)
    connection.request("GET", path)
    return connection, connection.getresponse()


def test(lab):
    c = Cluster(lab, GRAPH)
    dials = list(range(1000, 1007 + 7 * HOURS, 7))
    c.write("w", 1, [{"source": "feeder_of", "key": key, "at_ms": T0, "value": key} for key in range(KEYS)])
    c.write("w", 2, [{"source": "dial", "key": key, "at_ms": T0, "step_ms": H, "values": dials} for key in range(KEYS)])
    is_loaded, outcomes = threading.Event(), collections.Counter()
    lab.callback(is_loaded.clear)

    def load(writer):
        for seq in range(1, 10**9):
            is_loaded.wait()
            update = {"source": "dial", "key": writer, "at_ms": T0 + (HOURS + 1) * H, "value": 9000 + seq % 50}
            c.write(f"load{writer}", seq, [update], writer % 3)

    for writer in range(6):
        threading.Thread(target=load, args=[writer], daemon=True).start()
    path = f"/v1/series?signal={'used' if lab.control else 'feeder'}&from_ms={T0}&to_ms={T0 + HOURS * H}&step_ms={H}"
    for victim in c.nodes:
        need(lambda: json.load(ask(victim, "/v1/status")[1])["settled"], "a settled cluster", 60)
        others, answers = [node for node in c.nodes if node is not victim], []
        is_loaded.set()
        for nth in range(40):
            answers.append(ask(others[nth % 2], path))
        is_loaded.clear()
        time.sleep(1)
        c.send(signal.SIGKILL, [victim])
        for _, answer in answers:
            try:
                if answer.read().count(b",7]") != KEYS * HOURS:
                    raise CannotRun(f"status {answer.status}, and other rows")
                outcomes["whole"] += 1
            except (http.client.IncompleteRead, ConnectionError):
                outcomes["broken"] += 1
        if outcomes["broken"]:
            break
        c.restart([victim])
    return verdict(not outcomes["broken"], "only whole answers", dict(outcomes))


main(test)
