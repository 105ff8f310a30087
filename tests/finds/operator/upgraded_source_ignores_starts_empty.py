"""After the upgrade from 0.1.0, `starts_empty` does nothing for a `sum` or `sum_by_key` source that was never written.

Usage: upgraded_source_ignores_starts_empty.py PROGRAM [--control]. Needs the program of 0.1.0 in WAVEFRONT_0_1_0, or beside PROGRAM as
`wavefront-0.1.0`. The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *


def test(program, control):
    graph = {"sources": [{"name": "volts", "merge": "sum_by_key"}]}
    cluster = Cluster(program if control else release("0.1.0"), 3).found(graph)
    upgrade(cluster, program)
    graph["sources"][0]["starts_empty"] = True
    graph["reactors"] = [
        {"name": "alarm", "kind": "threshold", "inputs": ["volts"], "params": {"on_below": 207, "off_above": 215}}
    ]
    code, _text = cluster.command("apply", cluster.file("next.json", graph))
    if code:
        return None  # A refusal is no wrong answer.
    if (got := cluster.read())["alarm"] is True:
        return f"nothing was ever written; expected errors for volts and its low-voltage alarm, got {got}"


main(test)
