"""A backlog in local time has the repeated hour only once. Before the next reading comes, an operator corrects one of that hour.
The correction, which has an exact time, must stand. With --control the backlog has both hours.
With --resent nobody corrects, and the meter sends both hours and then the second again with the same values.
Each reading must count at its own time, or be listed as set aside.
"""

# Also: --resent
import os
import tempfile

from lib import *
from small_kafka import SmallKafka

MIDNIGHT_MS, HALF_MS = 1_792_879_200_000, 1_800_000
ROUTE = '[[in]]\ntopic = "t"\nsource = "wh"\nvalue = "v"\ntime = "at"\ntime_zone = "Europe/Oslo"\n'


def test(lab: Lab) -> bool:
    broker = SmallKafka(lab, "t")
    cluster = Cluster(lab, {"sources": [{"name": "wh"}, {"name": "kafka/k/t/0"}]}, nodes=1)
    cluster.connect("kafka", f'name = "k"\nserver = "{broker.address}"\n{ROUTE}')

    sent: list[int] = []

    def counted() -> dict[int, int]:
        lines = cluster.run("series", "wh", "--from", "2026-10-24T00:00Z", "--json").splitlines()
        return {(at - MIDNIGHT_MS) // HALF_MS: value for line in lines for at, value in json.loads(line)["rows"]}

    def send(*halves: int) -> None:
        readings = [{"at": f"2026-10-25T{it // 2 - (it >= 6):02}:{it % 2 * 30:02}:00", "v": it} for it in halves]
        broker.logs["t"][0].append([json.dumps(reading) for reading in readings])
        sent.extend(halves)
        need(lambda: cluster.offsets() == [len(sent)], "the last reading")

    def is_accounted_for(sure: set[int], corrected: dict[int, int]) -> bool:
        got, aside = counted(), {json.loads(entry["payload"])["v"] for entry in cluster.set_aside("kafka")}
        right = {it: it for it in sent if it in sure or it in got or it not in aside} | corrected
        return verdict(got == right, right, got)

    send(1, 2, 3, 4, 5)
    if "--resent" in sys.argv:
        send(6, 7, 6, 7, 8)
        return is_accounted_for({1, 2, 3, 8}, {})
    with tempfile.NamedTemporaryFile("w", suffix=".csv", delete=False) as file:
        file.write("source,time,value\nwh,2026-10-25T00:30:00Z,555\n")
    cluster.run("import", file.name)
    os.remove(file.name)
    need(lambda: counted().get(5) == 555, "the correction")
    send(*[6, 7] * lab.control, 8)
    return is_accounted_for({1, 2, 3, 8}, {5: 555})


main(test)
