#!/usr/bin/env python3
"""0.4.0 gives a total another meter, and 0.5.0 makes any edit. The cluster then runs 0.6.0, and then this release.
A correction of the old meter must count, or be set aside. The control leaves out 0.6.0.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "dial"}],
    "reactors": [reactor("net", "register", ["dial"]), reactor("days", "close", ["net"], zone="UTC", period="day")],
}
THEN = now_ms() // DAY * DAY - 2 * DAY


def go_on(cluster: Cluster, version: int, program: str) -> None:
    def is_raised() -> bool:
        cluster.command("upgrade", "finish")
        return cluster.nodes[0].status().get("cluster_version") == version

    upgrade(cluster, program)
    if not until(is_raised, 30, 0.2):
        raise CannotRun(f"the cluster did not come to version {version}")


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.4.0"), 1).found(GRAPH)
    cluster.write("w", 1, reading("dial", 0, THEN, 1000), reading("dial", 0, THEN + DAY, 1100))
    replacement = {"sources": [{"name": "smart"}], "reactors": [reactor("net", "total", ["smart"])]}
    cluster.must("POST", "/v1/graph", {"edit": replacement, "drop_state": ["*"]})
    go_on(cluster, 5, release("0.5.0"))
    cluster.must("POST", "/v1/graph", {"edit": {"sources": [{"name": "more"}]}})
    if not control:
        go_on(cluster, 6, release("0.6.0"))
    go_on(cluster, VERSION, program)
    cluster.write("w", 2, reading("dial", 0, THEN + DAY, 1140))
    day = cluster.must("GET", f"/v1/series?signal=days&from_ms={THEN}&to_ms={THEN + DAY}")["rows"][0]["amount"]
    got = (day, set_aside(cluster))
    return day != 140 and got[1] != [1140], "140, or the correction set aside", got


judged(test)
