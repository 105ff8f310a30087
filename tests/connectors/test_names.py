"""Each connector with keys that have names."""

import json

import test_kafka
import test_mqtt
import test_postgres
from keyed import START_MS
from processes import Cluster, Json, Lab
from servers import Mosquitto, Postgres, Tansu

# They have one key.
OWNER, RIVAL = "M1764FE24BF9FBE", "M0C4580AC29794C"
ODD = "x'); DROP TABLE latest; -- +/#"
SPACE = {"expected": 10_000, "retain_days": 30}
GRAPH = {
    "keys": {"meter": SPACE, "feeder": SPACE},
    "sources": [
        {"name": "meter/name", "per": "meter", "type": "name"},
        {"name": "feeder/name", "per": "feeder", "type": "name"},
        {"name": "feeder_of", "per": "meter", "maps_to": "feeder"},
        {"name": "kafka/grid/meters/0"},
    ],
}
SET_UP = """name = "grid"
server = "{}"
[[in]]
topic = "{}"
source = "feeder_of"
key = "id"
value = "feeder"
time = "at"
[out]
signals = ["feeder_of"]
topic = "{}"
"""
MAPPED: dict[str, object] = {OWNER: "F-12", ODD: "F-13", "7": 3}
MESSAGES = [{"id": meter, "feeder": feeder, "at": START_MS} for meter, feeder in MAPPED.items()]
UNUSABLE = [{"id": meter, "feeder": 4, "at": START_MS + 1} for meter in (RIVAL, "a,b")]


def check(cluster: Cluster, protocol: str, heard: list[Json]) -> bool:
    if len(aside := cluster.set_aside(protocol)) < 2 or len(keys := [it for it in heard if "key" in it]) < 3:
        return False
    assert cluster.read("feeder_of")["feeder_of"]["keys"] == MAPPED
    assert {it.get("key_name", it["key"]) for it in keys} == {OWNER, ODD, 7}
    causes = {json.loads(entry["payload"])["id"]: entry["causes"][0] for entry in aside}
    assert OWNER in causes.pop(RIVAL) and "no commas" in causes.pop("a,b") and not causes
    return True


def test_mqtt_takes_names_and_sets_a_taken_one_aside(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, GRAPH)
    device = test_mqtt.Device(lab, broker)
    connector = cluster.connect("mqtt", SET_UP.format(broker.address, "meters/+", "out/{signal}"))
    connector.says("subscribed")
    for message in MESSAGES + UNUSABLE:
        device.publish(1, message)
    connector.while_running(lambda: check(cluster, "mqtt", device.heard))


def test_kafka_keeps_to_the_saved_name_though_its_rival_comes_first(lab: Lab) -> None:
    broker, cluster = Tansu(lab, test_kafka.TOPICS | {"meters": 1}), Cluster(lab, GRAPH)
    cluster.run("write", "feeder_of", 1, "--key", OWNER, "--at", "2001-01-01T00:00:00Z")
    test_kafka.publish(broker, *map(json.dumps, [it | {"at": START_MS - 1} for it in UNUSABLE] + MESSAGES))
    connector = cluster.connect("kafka", SET_UP.format(broker.address, "meters", "out"))
    connector.while_running(lambda: cluster.read("feeder_of")["feeder_of"]["keys"] == MAPPED)
    connector.while_running(lambda: check(cluster, "kafka", [*map(json.loads, test_kafka.records(broker, "out"))]))


def test_postgres_tables_gain_a_column_with_their_first_name(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, GRAPH)
    cluster.run("write", "feeder_of", 1, "--key", 7)
    set_up = test_postgres.head(server) + '[out]\nsignals = ["feeder_of"]\nhistory = true'
    connector = cluster.connect("postgres", set_up)
    connector.while_running(lambda: test_postgres.latest(server))
    cluster.run("write", "feeder_of", 1, "--key", ODD)
    # So many are written by a sweep, first as new rows and then as known ones.
    names = [f"meter {nth}" for nth in range(5000)]
    for value in 2, 3:
        rows = "".join(f"{name},{START_MS + value},{value}\n" for name in names)
        cluster.run("import", lab.file(f"{value}.csv", "key,time,value\n" + rows), "--source", "feeder_of")
    connector.while_running(lambda: server.query("SELECT count(*) FROM grid.latest WHERE value = 3") == [(5000,)])
    for table in "latest", "history":
        found = server.query(f"SELECT key_name FROM grid.{table} WHERE key IS NOT NULL")
        assert {name for (name,) in found} == {None, ODD, *names}
