"""0.3.0 booked an `energy`'s amount at its earlier sample. If it has made any edit, a mending edit must not say `in force` and
leave those days as they were. It is refused, and a new `close` has them right. --control leaves out 0.3.0's edit, and mends.
"""

from lib import *

START = (now_ms() // DAY - 3) * DAY
GRAPH = {
    "sources": [{"name": "kw"}],
    "reactors": [
        reactor("kwh", "energy", ["kw"], gap_ms=DAY),
        reactor("daily", "close", ["kwh"], zone="UTC", period="day"),
    ],
}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.3.0"), 1).found(GRAPH)
    cluster.write("w", 1, *(reading("kw", 0, START + hour * HOUR, 10) for hour in (12, 18, 30, 36)))
    if not control:
        edit(cluster, reactor("other", "max", ["kw"]))
    upgrade(cluster, program)
    finish(cluster)
    signal = mended(cluster, GRAPH["reactors"][-1], START, is_refused=not control)
    _, answer = cluster.ask("GET", f"/v1/series?signal={signal}&from_ms={START}&to_ms={START + 2 * DAY}")
    got = [row["amount"] for row in answer["rows"]]
    return got != [120, 120], [120, 120], got


judged(test)
