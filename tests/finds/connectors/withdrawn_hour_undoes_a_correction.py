"""A backlog in local time has the repeated hour only once. Before the next reading comes, an operator corrects one of that hour.
The correction, which has an exact time, must stand. With --control the backlog has both hours.
No reading may count at a time that is not its own.
"""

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

    send(1, 2, 3, 4, 5)
    with tempfile.NamedTemporaryFile("w", suffix=".csv", delete=False) as file:
        file.write("source,time,value\nwh,2026-10-25T00:30:00Z,555\n")
    cluster.run("import", file.name)
    os.remove(file.name)
    need(lambda: counted().get(5) == 555, "the correction")
    send(*[6, 7] * lab.control, 8)
    others = {at: value for at, value in counted().items() if at != 5}
    is_right = counted().get(5) == 555 and others.keys() >= {1, 2, 3, 8} and all(at == it for at, it in others.items())
    return verdict(is_right, "555 at 5, and each other at its own time", counted())


main(test)
