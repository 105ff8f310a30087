"""Each connector with sources and signals that have `per`."""

import json
from collections.abc import Callable
from functools import partial

import psycopg

import test_kafka
import test_mqtt
import test_postgres
from keyed import START_MS, STATEMENTS, graph, key, use
from processes import Cluster, Json, Lab
from servers import HOST, Mosquitto, Postgres, Tansu

METERS = 50
SET_UP = """name = "grid"
server = "{}"
[[in]]
topic = "{}"
source = "wh"
key = "id"
each = "readings"
value = "wh"
time = "at"
interval_ms = 900_000
[out]
signals = ["invoice"]
topic = "{}"
"""
# The last reading of each corrects its second.
READINGS = [{"at": START_MS + step * 900_000, "wh": wh} for step, wh in [(0, 1), (1, 9), (2, 3), (4, 4), (1, 2)]]
MESSAGES = [{"id": key(meter), "readings": READINGS} for meter in range(METERS)]
INVOICES = {key(meter): 10 for meter in range(METERS)}


def invoices(messages: list[Json]) -> dict[int, int]:
    return {it["key"]: it["value"]["amount"] for it in messages if it["value"].get("start_ms") == START_MS}


def test_mqtt_carries_readings_to_keys_and_a_message_for_each_key_back(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, graph(METERS))
    device, set_up = test_mqtt.Device(lab, broker), SET_UP.format(broker.address, "meters/+", "out/{signal}")
    cluster.connect("mqtt", set_up.replace('key = "id"', "")).fails('"wh" is per "meter", so its [[in]] needs a `key`')
    connector = cluster.connect("mqtt", set_up)
    connector.says("subscribed")
    for message in MESSAGES:
        device.publish(1, message)
    connector.while_running(lambda: invoices(device.heard) == INVOICES)
    assert device.topics == {"out/invoice", *(f"out/invoice/{meter}" for meter in INVOICES)}


def test_an_estimate_gives_way_to_an_actual_reading_in_either_order(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, graph(METERS))
    device, set_up = test_mqtt.Device(lab, broker), SET_UP.format(broker.address, "meters/+", "out/{signal}")
    connector = cluster.connect("mqtt", set_up.replace("[out]", 'quality = "q"\n[out]'))
    connector.says("subscribed")
    actual, estimate = {"wh": 5, "q": "actual"}, {"wh": 70, "q": "estimated"}
    for meter, readings in enumerate([[actual, estimate], [estimate, actual], [estimate]]):
        for reading in readings:
            device.publish(1, {"id": meter, "readings": [reading | {"at": START_MS}]})
    connector.while_running(lambda: invoices(device.heard) == {0: 5, 1: 5, 2: 70})


def test_kafka_carries_readings_to_keys_and_a_record_for_each_key_back(lab: Lab) -> None:
    broker = Tansu(lab, test_kafka.TOPICS | {"meters": 1})
    cluster = Cluster(lab, graph(METERS, {"name": "kafka/grid/meters/0"}))
    test_kafka.publish(broker, *map(json.dumps, MESSAGES))
    connector = cluster.connect("kafka", SET_UP.format(broker.address, "meters", "out"))
    connector.while_running(lambda: invoices([*map(json.loads, test_kafka.records(broker, "out"))]) == INVOICES)


def test_each_statement_reaches_postgres_once_though_its_transaction_is_killed(lab: Lab) -> None:
    meters = 10_000
    server, cluster = Postgres(lab), Cluster(lab, graph(meters))
    connector = cluster.connect("postgres", test_postgres.head(server) + '[out]\nsignals = ["invoice"]\nhistory = true')
    connector.while_running(lambda: test_postgres.latest(server))

    def has_all(revision: int) -> bool:
        return server.query(STATEMENTS.format(START_MS, revision)) == [(meters, meters, (revision + 1) * meters)]

    use(cluster, meters, 1)
    connector.while_running(partial(has_all, 0))
    faults: list[Callable[[], None]] = [partial(cluster.restart, cluster.nodes[:1]), server.restart]
    for revision, fault in enumerate(faults, 1):
        # The connector has written most of a wave when it comes to this row.
        session = psycopg.connect(host=HOST, port=server.port, user="postgres")
        session.execute("SELECT FROM grid.latest WHERE key = (SELECT max(key) FROM grid.latest) FOR UPDATE")
        use(cluster, meters, revision + 1)
        connector.while_running(lambda: server.query("SELECT pid FROM pg_locks WHERE NOT granted"))
        connector.stop()
        fault()
        session.close()
        connector.start()
        connector.while_running(partial(has_all, revision))
    assert has_all(0) and has_all(1)
    assert server.query("SELECT count(key), sum((json->>'amount')::int) FROM grid.latest") == [(meters, 3 * meters)]


def test_a_large_wave_changes_adds_and_removes_keys_between_others_in_postgres(lab: Lab) -> None:
    server, cluster = Postgres(lab), Cluster(lab, graph(10_000))
    connector = cluster.connect("postgres", test_postgres.head(server) + '[out]\nsignals = ["wh", "all"]')
    expected: dict[int, object] = {}
    for step in 2, 3:
        given = {key(meter): "" if step == 3 and meter % 5 == 0 else step for meter in range(0, 24_000, step)}
        rows = "".join(f"{meter},{START_MS},{value}\n" for meter, value in given.items())
        cluster.run("import", lab.file("day.csv", "key,time,value\n" + rows), "--source", "wh", "--withdraw-gaps")
        expected |= given
        query = "SELECT key, value FROM grid.latest WHERE key IS NOT NULL"
        connector.while_running(partial(has_rows, server, query, {row for row in expected.items() if row[1]}))


def has_rows(server: Postgres, query: str, rows: set[tuple[int, object]]) -> bool:
    return set(server.query(query)) == rows
