import json
import re
import signal
import time

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from confluent_kafka.admin import (  # type: ignore[attr-defined]
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    ResourceType,
)

from processes import PATIENCE_S, Cluster, Json, Lab, Witness, load, meters, torment, until, without_repeats
from servers import LOGIN, PASSWORD, TLS, USER, Stunnel, Tansu, make_keys

PARTITIONS = 3
TOPICS = {"meters": PARTITIONS, "out": 2}
# A `sum` source counts a record each time that it is written.
GRAPH = meters("sum", *({"name": f"kafka/grid/meters/{partition}"} for partition in range(PARTITIONS)))
IN = '[[in]]\ntopic = "meters"\nsource = "m/{$key}"\n'
OUT = '[out]\nsignals = ["all/*"]\ntopic = "out"\n'


def head(address: str) -> str:
    return f'name = "grid"\nserver = "{address}"\nset_aside_counter = "unusable"\n'


def producer(broker: Tansu) -> Producer:
    return Producer({"bootstrap.servers": broker.address, "reconnect.backoff.max.ms": 200})


def publish(broker: Tansu, *payloads: str) -> None:
    device = producer(broker)
    for payload in payloads:
        device.produce("meters", payload.encode(), b"1", partition=0)
    assert device.flush(PATIENCE_S) == 0


def offsets(cluster: Cluster) -> list[int]:
    return [position % 10**14 for position in cluster.read("kafka/*").values()]


def records(broker: Tansu, topic: str) -> list[bytes]:
    consumer = Consumer({"bootstrap.servers": broker.address, "group.id": "test", "enable.auto.commit": False})
    partitions = [TopicPartition(topic, partition, OFFSET_BEGINNING) for partition in range(TOPICS[topic])]
    count = sum(consumer.get_watermark_offsets(partition)[1] for partition in partitions)
    consumer.assign(partitions)
    found = [record.value() or b"" for record in consumer.consume(count, PATIENCE_S)] if count else []
    consumer.close()
    assert len(found) == count
    return found


def test_totals_are_exact_through_kills_and_restarts(lab: Lab) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    device, witness = producer(broker), Witness(cluster, "all/*")
    connector = cluster.connect("kafka", head(broker.address) + IN + OUT)
    connector.while_running(lambda: len(records(broker, "out")) == 2)

    def send(number: int) -> None:
        payload = f"noise {number}" if number % 100 == 50 else json.dumps(list(range(number, number + 50)))
        device.produce("meters", payload.encode(), str(number % 8).encode(), partition=number % PARTITIONS)

    with load(send):
        torment(cluster, connector, broker.restart, lambda: cluster.read("all/count"))
    assert device.flush(PATIENCE_S) == 0
    # The truth is what the topic holds, with any record that the producer sent twice.
    stored = records(broker, "meters")
    values = [value for payload in stored if payload.startswith(b"[") for value in json.loads(payload)]
    unusable = sorted(payload.decode() for payload in stored if payload.startswith(b"noise"))
    connector.while_running(lambda: sum(offsets(cluster)) == len(stored))
    sent = {"all/total": sum(values), "all/count": len(values)}
    assert cluster.read("all/*,unusable") == sent | {"unusable": len(unusable)}
    assert sorted(entry["payload"] for entry in cluster.set_aside("kafka")) == unusable

    def by_signal(changes: list[Json]) -> list[Json]:
        return sorted(changes, key=lambda change: change["signal"])

    changes = by_signal(witness.up_to(sent))
    connector.while_running(lambda: len(set(records(broker, "out"))) >= 2 + len(changes))
    heard = without_repeats([json.loads(record) for record in records(broker, "out")])
    assert by_signal([record for record in heard if record["value"]]) == changes


def test_a_connector_that_wakes_after_another_took_over_counts_nothing(lab: Lab) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    old = cluster.connect("kafka", head(broker.address) + IN, name="old")
    publish(broker, "1")
    old.while_running(lambda: cluster.read("m/1") == {"m/1": 1})
    old.child.send_signal(signal.SIGSTOP)
    new = cluster.connect("kafka", head(broker.address) + IN, name="new")
    publish(broker, "10", "100")
    new.while_running(lambda: cluster.read("m/1") == {"m/1": 111})
    old.child.send_signal(signal.SIGCONT)
    old.fails("taken over")
    publish(broker, "1000")
    new.while_running(lambda: offsets(cluster) == [4, 0, 0])
    assert cluster.read("m/1") == {"m/1": 1111}


def test_an_offset_without_a_home_or_outside_the_topic_stops_it(lab: Lab) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, meters("sum"))
    set_up = head(broker.address) + IN
    cluster.connect("kafka", set_up).fails('{ name = "kafka/grid/meters/2" }')
    cluster.apply(GRAPH)
    publish(broker, "1", "10", "100")
    cluster.run("write", "kafka/grid/meters/0", 4)
    cluster.connect("kafka", set_up).fails("should go on at offset 4")
    cluster.run("write", "kafka/grid/meters/0", 1)
    cluster.connect("kafka", set_up).while_running(lambda: cluster.read("m/1") == {"m/1": 110})


@pytest.mark.parametrize("stamps", ["rising", "equal", "a few far ahead", "runs far ahead", "runs a little ahead"])
def test_a_backlog_counts_whole_though_the_source_remembers_little(lab: Lab, stamps: str) -> None:
    sources = [source | {"merge": "last", "remember": 100} for source in GRAPH["sources"][:8]]
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH | {"sources": sources + GRAPH["sources"][8:]})
    device, start_ms = producer(broker), int(time.time() - 3600) * 1000

    def send(numbers: range) -> None:
        for number in numbers:
            is_ahead = stamps == "a few far ahead" and number % 500 == 7
            is_ahead |= stamps.startswith("runs") and number % PARTITIONS == 0 and number % 3000 < 75
            ahead_ms = 60_000 if stamps == "runs a little ahead" else 10**9
            stamp = start_ms + (0 if stamps == "equal" else number) + is_ahead * ahead_ms
            payload = json.dumps({"at": start_ms + number, "wh": 1}).encode()
            device.produce("meters", payload, b"1", partition=number % PARTITIONS, timestamp=stamp)
        assert device.flush(PATIENCE_S) == 0

    send(range(3000))
    connector = cluster.connect("kafka", head(broker.address) + IN + 'time = "at"\nvalue = "wh"\n')
    connector.while_running(lambda: sum(offsets(cluster)) == 3000)
    connector.child.send_signal(signal.SIGSTOP)
    send(range(3000, 6000))
    connector.child.send_signal(signal.SIGCONT)
    connector.while_running(lambda: sum(offsets(cluster)) == 6000)
    assert cluster.read("all/total") == {"all/total": 6000}


def test_intervals_count_and_are_withdrawn_and_a_disputed_one_is_settled_by_the_listed_command(lab: Lab) -> None:
    sources = [source | {"merge": "sum_by_key"} for source in GRAPH["sources"][:8]]
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH | {"sources": sources + GRAPH["sources"][8:]})
    device, start_ms = producer(broker), int(time.time() - 7200) * 1000

    def send(partition: int, minute: int, minutes: int, wh: int | None) -> None:
        body = {"at": start_ms + minute * 60_000, "to": start_ms + (minute + minutes) * 60_000, "wh": wh}
        device.produce("meters", json.dumps(body).encode(), b"1", partition=partition)
        assert device.flush(PATIENCE_S) == 0

    for quarter in range(4):
        send(quarter % PARTITIONS, 15 * quarter, 15, 250)
    # The quarters are shorter, so they count in its place.
    send(1, 0, 60, 7)
    send(0, 60, 15, 9000)
    send(1, 60, 15, 1)
    connector = cluster.connect("kafka", head(broker.address) + IN + 'time = "at"\nuntil = "to"\nvalue = "wh"\n')
    connector.while_running(lambda: sum(offsets(cluster)) == 7)
    assert cluster.read("all/total,unusable") == {"all/total": 1000, "unusable": 2}
    causes = {json.loads(entry["payload"])["value"]: entry["causes"][0] for entry in cluster.set_aside("kafka")}
    assert causes.keys() == {1, 9000}
    cluster.run(*causes[1].split("`")[1].split()[1:])
    assert cluster.read("all/total") == {"all/total": 1001}
    send(2, 60, 15, None)
    connector.while_running(lambda: sum(offsets(cluster)) == 8)
    assert cluster.read("all/total,unusable") == {"all/total": 1000, "unusable": 2}


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_another_log_with_the_same_offsets_stops_it_and_the_remedy_counts_nothing(
    lab: Lab, how: signal.Signals
) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    connector = cluster.connect("kafka", head(broker.address) + IN)
    publish(broker, "1", "1")
    connector.while_running(lambda: cluster.read("m/1") == {"m/1": 2})
    connector.child.send_signal(how)
    broker.process.stop()
    for file in lab.folder.glob("tansu.db*"):
        file.unlink()
    broker.restart()
    broker.ask("topic", "create", "meters", "--partitions", str(PARTITIONS))
    publish(broker, "1", "1", "10")
    connector.child.send_signal(signal.SIGCONT)
    if how == signal.SIGKILL:
        connector.start()
    connector.fails("made again, restored")
    (remedy,) = re.findall("`wavefront (.*?)`", connector.log())
    cluster.run(*remedy.split())
    connector.start()
    publish(broker, "100")
    connector.while_running(lambda: offsets(cluster) == [4, 0, 0])
    assert cluster.read("m/1") == {"m/1": 102}


def test_a_backlog_that_is_counted_in_part_goes_on_exactly_or_is_refused(
    lab: Lab, monkeypatch: pytest.MonkeyPatch
) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    publish(broker, *[json.dumps([1] * 10_000)] * 100)
    with monkeypatch.context() as patch:
        patch.setenv("TMPDIR", str(lab.folder / "missing"))
        cluster.connect("kafka", head(broker.address) + IN).fails("set TMPDIR")
    connector = cluster.connect("kafka", head(broker.address) + IN)

    def counts_a_little() -> object:
        connector.child.send_signal(signal.SIGCONT)
        time.sleep(0.05)
        connector.child.send_signal(signal.SIGSTOP)
        return cluster.read("m/1")["m/1"]

    connector.while_running(counts_a_little)
    connector.stop()
    publish(broker, "1000000")
    cluster.connect("kafka", head(broker.address) + IN + 'key = "$key"\n').fails("put it back")
    assert offsets(cluster) == [0, 0, 0] and 0 < cluster.read("m/1")["m/1"] < 1_000_000
    cluster.apply(GRAPH | {"sources": [{"name": "m/new"}, *GRAPH["sources"]]})
    cluster.connect("kafka", head(broker.address) + IN).while_running(lambda: offsets(cluster) == [101, 0, 0])
    assert cluster.read("m/1") == {"m/1": 2_000_000}


def test_a_topic_that_is_deleted_stops_it_with_the_cause(lab: Lab) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    connector = cluster.connect("kafka", head(broker.address) + IN)
    publish(broker, "1")
    connector.while_running(lambda: cluster.read("m/1") == {"m/1": 1})
    connector.stop()
    # So that no fetch of the killed connector is left. Tansu's storage has died when the topic went at that moment.
    broker.restart()
    broker.ask("topic", "delete", "meters")
    connector.start()
    connector.fails('cannot use the topic "meters"')


def test_records_count_though_the_broker_reports_too_early_an_end(lab: Lab) -> None:
    broker, cluster = Tansu(lab, TOPICS, storage="memory://tansu/"), Cluster(lab, GRAPH)
    publish(broker, *["1"] * 100)
    cluster.connect("kafka", head(broker.address) + IN).while_running(lambda: cluster.read("m/1") == {"m/1": 100})


def test_a_compacted_topic_is_read_only_for_levels(lab: Lab) -> None:
    broker, cluster = Tansu(lab, {}), Cluster(lab, GRAPH)
    broker.ask("topic", "create", "meters", "--partitions", "1", "--config", "cleanup.policy=compact")
    publish(broker, "1")
    cluster.connect("kafka", head(broker.address) + IN).fails("is compacted")
    connector = cluster.connect("kafka", head(broker.address) + IN + "at_least_once = true\n")
    connector.while_running(lambda: cluster.read("m/1") == {"m/1": 1})


def test_a_topic_that_becomes_compacted_stops_it(lab: Lab) -> None:
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    connector = cluster.connect("kafka", head(broker.address) + IN)
    publish(broker, "1")
    connector.while_running(lambda: cluster.read("m/1") == {"m/1": 1})
    admin = AdminClient({"bootstrap.servers": broker.address})
    policy = ConfigEntry("cleanup.policy", "compact", incremental_operation=AlterConfigOpType.SET)
    topic = ConfigResource(ResourceType.TOPIC, "meters", incremental_configs=[policy])
    admin.incremental_alter_configs([topic])[topic].result(PATIENCE_S)
    connector.fails("is compacted")


def test_tls_and_credentials(lab: Lab) -> None:
    make_keys(lab)
    broker, cluster = Tansu(lab, TOPICS), Cluster(lab, GRAPH)
    publish(broker, "5")
    broker.ask("user", "create", USER, PASSWORD)
    front, plain = Stunnel(lab, broker), broker.process.command
    broker.process.command = [*plain[:-1], f"tcp://{front.address}", "--authentication"]
    broker.restart()
    set_up = head(front.address) + LOGIN + TLS + IN + OUT

    guess = cluster.connect("kafka", set_up.replace('"password"', '"guess"'), name="guess")
    until(lambda: "SASL" in guess.log())
    stranger = cluster.connect("kafka", set_up.replace("ca.pem", "stranger.pem"), name="stranger")
    stranger.fails("certificate verify failed")
    guess.fails("cannot use the Kafka server")
    assert cluster.read("m/1") == {"m/1": 0}
    cluster.connect("kafka", set_up).while_running(lambda: cluster.read("m/1") == {"m/1": 5})
