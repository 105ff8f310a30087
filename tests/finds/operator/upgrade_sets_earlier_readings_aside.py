"""After the upgrade from 0.1.0, a new reading that is dated before the upgrade does not count.

Usage: upgrade_sets_earlier_readings_aside.py PROGRAM [--control]. Needs the program of 0.1.0 in WAVEFRONT_OLD.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

GRAPH = {"sources": [{"name": "meter"}], "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}]}


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program if control else old_program(program), 3).found(GRAPH)
    held_up = {"source": "meter", "key": 2, "value": 30, "at_ms": now_ms()}
    cluster.write("w", 1, {"source": "meter", "key": 1, "value": 100, "at_ms": now_ms()})
    upgrade(cluster, program)
    cluster.write("w", 2, held_up)
    if (used := cluster.read("used")["used"]) != 130:
        return f"expected a total of 130, got {used}: {cluster.ask('GET', '/v1/set-aside')[1]}"
    return None


main(test)
