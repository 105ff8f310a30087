"""http.md: a series has each period's latest statement, and one that waits to close shows its present amount. A yearly `close`
becomes an hourly one, dated back. A series of the first day shows the whole former year beside that day's hours, until the
year's last hour has closed. --control asks up to the present, and picks the first day's rows from that.
"""

from lib import *

YEAR = 1_735_689_600_000  # 2025
GRAPH = {
    "sources": [{"name": "dial"}],
    "reactors": [reactor("used", "register", ["dial"]), reactor("c", "close", ["used"], zone="UTC", period="year")],
}


def test(program: str, control: bool) -> tuple[bool, object, object]:
    cluster = Cluster(program, 1).found(GRAPH)
    cluster.write("w", 1, *(reading("dial", 0, YEAR + day * DAY, 100_000 + 240 * day) for day in range(366)))
    until(lambda: cluster.read()["c"]["amount"], 5)
    hourly = reactor("c", "close", ["used"], zone="UTC", period="hour")
    cluster.ask("POST", "/v1/graph", {"edit": {"reactors": [hourly]}, "from_ms": 0})
    _, answer = cluster.ask("GET", f"/v1/series?signal=c&from_ms={YEAR}&to_ms={now_ms() if control else YEAR + DAY}")
    got = sum(row["amount"] for row in answer["rows"] if row["start_ms"] < YEAR + DAY)
    return got != 240, 240, got


judged(test)
