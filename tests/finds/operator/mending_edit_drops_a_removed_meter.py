"""0.3.0 removes a meter. The changelog's edit must spread the other's rise, and leave the removed one's in the invoice.
--control leaves the meter in the graph.
"""

from lib import *

HOUR, DAY = 3_600_000, 86_400_000
START = (now_ms() // DAY - 2) * DAY
GRAPH = {
    "sources": [{"name": "kept"}, {"name": "gone"}],
    "reactors": [
        reactor("price", "tariff", [], zone="UTC", price=10, rates=[{"from": "22:00", "to": "06:00", "price": 4}]),
        reactor("used", "register", ["kept", "gone"]),
        reactor("bill", "bill", ["price", "used"]),
        reactor("invoice", "close", ["bill"], zone="UTC", period="day"),
    ],
}


def test(program: str, control: bool) -> str | None:
    reading = lambda source, hour, shown: {"source": source, "value": shown, "at_ms": START + hour * HOUR}
    cluster = Cluster(release("0.3.0"), 3).found(GRAPH)
    kept = (reading("kept", hour, hour) for hour in range(22))
    # The last rise lies in the day, and ends when the night's price begins.
    cluster.write("w", 1, *kept, reading("kept", 22, 121), reading("gone", 8, 0), reading("gone", 9, 500))
    removal = {
        "edit": {"reactors": [reactor("used", "register", ["kept"])], "remove": ["gone"]},
        "drop_state": ["gone"],
    }
    if not control and (answer := cluster.ask("POST", "/v1/graph", removal))[0] != 200:
        raise CannotRun(f"the removal got {answer}")
    upgrade(cluster, program)
    code, text = cluster.command("edit", "--from", str(START))
    if code:
        raise CannotRun(text)
    _, series = cluster.ask("GET", f"/v1/series?signal=invoice&from_ms={START}&to_ms={START + DAY}")
    return differences({"amount": 6 * 4 + (15 + 100 + 500) * 10}, mended=series["rows"][0])


main(test)
