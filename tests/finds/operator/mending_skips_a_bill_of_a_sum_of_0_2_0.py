"""A mending edit states the periods of 0.2.0 again. It must not silently skip those of a bill of a `sum` of registers. It is
refused, and a new `close` has them right. --control begins on 0.3.0, and mends.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "dial"}, {"name": "price", "initial": 2}],
    "reactors": [
        reactor("used", "register", ["dial"]),
        reactor("all", "sum", ["used"]),
        reactor("bill", "bill", ["price", "all"]),
        reactor("daily", "close", ["bill"], zone="UTC", period="day"),
    ],
}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(release("0.3.0") if control else release("0.2.0"), 1).found(GRAPH)
    start = now_ms() // DAY * DAY - 5 * DAY
    for seq, hour in enumerate((0, 12, 36, 60), 1):
        cluster.write("w", seq, reading("dial", 0, start + hour * HOUR, 100_000 + 10 * hour))
    upgrade(cluster, program)
    signal = mended(cluster, GRAPH["reactors"][-1], start - 5 * DAY, is_refused=not control)
    cluster.write("w", 5, reading("dial", 0, start + 12 * HOUR, 100_060))
    time.sleep(1)
    _, answer = cluster.ask("GET", f"/v1/series?signal={signal}&from_ms={start}&to_ms={start + 3 * DAY}")
    got = [row["amount"] for row in answer["rows"]]
    return got != [420, 540, 240] and "error" not in str(got), [420, 540, 240], got


judged(test)
