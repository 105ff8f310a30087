"""A cluster and all connectors of 0.3.0 are killed under load, and go on as the new program.

Needs paho-mqtt, psycopg, confluent-kafka, mosquitto, PostgreSQL and Tansu, and in WAVEFRONT_0_3_0 that release built with
`--features connectors`. Each record must count once, and each output must have every change. With --from-0.2.0 it is that release.
"""

from lib import *

ROUNDS, RECORDS, PARTITIONS = 30, 7, 2


def test(lab: Lab) -> bool:
    release = "0_2_0" if "--from-0.2.0" in sys.argv else "0_3_0"
    new, lab.wavefront = lab.wavefront, os.environ[f"WAVEFRONT_{release}"]
    kafka, broker, database = Tansu(lab, {"meters": PARTITIONS, "out": 1}), Mosquitto(lab), Postgres(lab)
    sources = [{"name": "k", "merge": "sum"}, {"name": "m"}]
    sources += [{"name": f"kafka/grid/meters/{n}"} for n in range(PARTITIONS)]
    reactors = [{"name": f"all/{name}", "kind": "total", "inputs": [name]} for name in "km"]
    cluster, device = Cluster(lab, {"sources": sources, "reactors": reactors}), Device(lab, broker)
    out = '[out]\nsignals = ["all/*"]\n'
    set_ups = {
        "kafka": (kafka, f'[[in]]\ntopic = "meters"\nsource = "k"\n{out}topic = "out"'),
        "mqtt": (
            broker,
            f'[[in]]\ntopic = "m"\nsource = "m"\nvalue = "wh"\ntime = "at"\n{out}topic = "out/{{signal}}"',
        ),
        "postgres": (database, f'username = "postgres"\n{out}history = true'),
    }

    def connect() -> list[Process]:
        return [
            cluster.connect(it, f'name = "grid"\nserver = "{to.address}"\n{rest}\n')
            for it, (to, rest) in set_ups.items()
        ]

    def load(stage: int) -> None:
        for n in range(stage * ROUNDS, (stage + 1) * ROUNDS):
            kafka.publish("meters", [1] * RECORDS, n % PARTITIONS)
            device.publish("m", {"wh": 1, "at": AN_HOUR_AGO_MS + n})

    def history() -> list[tuple[str, int, int]]:
        return database.query("SELECT signal, wave, value::int FROM grid.history")

    connectors = connect()
    need(lambda: database.latest() and len(device.heard) >= 2 and len(records(kafka.address, "out")) >= 2, "snapshots")
    connectors[1].says("subscribed")
    load(0)
    need(lambda: cluster.value("k") > 0, "the first records")
    for connector in connectors:
        connector.stop()
    old_rows, old_offsets = history(), cluster.read("kafka/*")
    cluster.run("write", "k", 1000)
    load(1)

    lab.wavefront = new
    for node in cluster.nodes:
        node["command"][0] = new
    cluster.restart(cluster.nodes)
    connectors = connect()
    load(2)
    totals = {"all/k": 1000 + 3 * ROUNDS * RECORDS, "all/m": 3 * ROUNDS}
    wait(lambda: cluster.read("all/*") == totals, 60)
    first = min(wave for _, wave, _ in old_rows)
    watch = cluster.start("watch", "watch", "all/*", "--after", first, "--json")
    need(lambda: all(f'"{name}":{total}' in watch.log() for name, total in cluster.read("all/*").items()), "the past")
    frames = [json.loads(line) for line in watch.log().splitlines()]
    changes = sorted((name, frame["wave"], value) for frame in frames for name, value in frame["values"].items())
    since = max(
        frame["wave"]
        for frame in [{"wave": first}, *device.heard[:2], *map(json.loads, records(kafka.address, "out")[:2])]
    )

    def outcome() -> dict[str, object]:
        brokers = {"mqtt": device.heard, "kafka": map(json.loads, records(kafka.address, "out"))}
        heard = {name: {(it["signal"], it["wave"], it["value"]) for it in all_} for name, all_ in brokers.items()}
        return {
            "totals": cluster.read("all/*"),
            "running": [connector.runs() for connector in connectors],
            "latest": {name: value for (name, _), value in database.latest().items()},
            "history": sorted(row for row in history() if row[1] > first) == changes,
            **{
                name: {it for it in got if it[1] > since} == {it for it in changes if it[1] > since}
                for name, got in heard.items()
            },
        }

    expected = {"totals": totals, "running": [True] * 3, "latest": totals, "history": True, "mqtt": True, "kafka": True}
    wait(lambda: outcome() == expected, 30)
    print(f"The old release left {old_offsets} and {len(old_rows)} rows. There are {len(changes)} changes.")
    return verdict(outcome() == expected, expected, outcome())


main(test)
