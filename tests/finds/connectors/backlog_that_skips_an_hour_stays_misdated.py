"""A backlog has a message for each half hour, in local time, and lacks the first of the two hours that the clocks showed twice.
In the end each reading must count at its own time, or be listed with its value. With --resent that hour comes twice instead.

Needs paho-mqtt and mosquitto. With --kafka the broker is small_kafka.py. With --control nothing is skipped, and all must count.
"""

# Also: --resent
# Also: --kafka
from lib import *
from small_kafka import SmallKafka

MIDNIGHT_MS, HALF_MS = 1_792_879_200_000, 1_800_000
ROUTE = '[[in]]\ntopic = "t"\nsource = "wh"\nvalue = "v"\ntime = "at"\ntime_zone = "Europe/Oslo"\n'


def test(lab: Lab) -> bool:
    # In half hours since midnight. The clocks go back at the sixth.
    halves = [1, 2, 3, *[4, 5] * (1 if lab.control else 2 if "--resent" in sys.argv else 0), 6, 7, 8]
    readings = [{"at": f"2026-10-25T{it // 2 - (it >= 6):02}:{it % 2 * 30:02}:00", "v": 7700 + it} for it in halves]
    kind = "kafka" if "--kafka" in sys.argv else "mqtt"
    broker = SmallKafka(lab, "t") if kind == "kafka" else Mosquitto(lab)
    cluster = Cluster(lab, {"sources": [{"name": "wh"}, {"name": "kafka/k/t/0"}]}, nodes=1)
    connector = cluster.connect(kind, f'name = "k"\nserver = "{broker.address}"\n{ROUTE}')
    if kind == "kafka":
        broker.logs["t"][0].append([json.dumps(reading) for reading in readings])
    else:
        connector.says("subscribed")
        device = Device(lab, broker)
        for reading in readings:
            device.publish("t", reading)
            time.sleep(0.1)

    def counted() -> dict[int, int]:
        lines = cluster.run("series", "wh", "--from", "2026-10-24T00:00Z", "--json").splitlines()
        rows = [row for line in lines for row in json.loads(line)["rows"]]
        return {(at_ms - MIDNIGHT_MS) // HALF_MS: value - 7700 for at_ms, value in rows}

    need(lambda: 8 in counted(), "the last reading")
    rows, listed = counted(), "" if lab.control else str(cluster.set_aside(kind))
    misdated = [half for at, half in rows.items() if at != half]
    lost = [half for half in halves if half not in rows.values() and f"{7700 + half}" not in listed]
    return verdict((misdated, lost) == ([], []), "none misdated or lost", (misdated, lost))


main(test)
