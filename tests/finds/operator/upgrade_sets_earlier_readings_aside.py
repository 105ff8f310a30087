"""0.1.0 did not record which readings it had counted. So after the upgrade an earlier one is set aside by name, and a later one counts.

Usage: upgrade_sets_earlier_readings_aside.py PROGRAM [--control]. Needs the program of 0.1.0 in WAVEFRONT_0_1_0.
The control founds the cluster on PROGRAM, where both count.
"""

from lib import *

GRAPH = {"sources": [{"name": "meter"}], "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}]}


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program if control else release("0.1.0"), 3).found(GRAPH)
    held_up = {"source": "meter", "key": 2, "value": 30, "at_ms": now_ms()}
    cluster.write("w", 1, {"source": "meter", "key": 1, "value": 100, "at_ms": now_ms()})
    upgrade(cluster, program)
    cluster.write("w", 2, held_up, {**held_up, "value": 7, "at_ms": now_ms()})
    signals = cluster.ask("GET", "/v1/set-aside")[1]["signals"]
    listed = [(it["value"], it["cause"]) for signal in signals for it in signal["readings"]]
    expected = {"used": 137, "listed": []} if control else {"used": 107, "listed": [(30, "forgotten")]}
    return differences(expected, upgraded=cluster.read("used") | {"listed": listed})


main(test)
