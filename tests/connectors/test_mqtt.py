import itertools
import json
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.error import URLError

from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from processes import (
    KEYED,
    WAVEFRONT,
    Cluster,
    Json,
    Lab,
    Witness,
    load,
    meters,
    succeeds,
    torment,
    until,
    without_repeats,
)
from servers import HOST, LOGIN, PASSWORD, PORTS, TLS, USER, Mosquitto, make_keys, program

AN_HOUR_AGO_MS = int(time.time() - 3600) * 1000
IN = '[[in]]\ntopic = "meters/{meter}"\nsource = "m/{meter}"\nvalue = "wh"\nkey = "id"\ntime = "at"\n'
OUT = '[out]\nsignals = ["all/*"]\ntopic = "out/{signal}"\n'


def head(broker: Mosquitto) -> str:
    return f'name = "grid"\nserver = "{broker.address}"\nset_aside_counter = "unusable"\n'


def reading(number: int, wh: object = 1, key: int = 0) -> Json:
    return {"id": key, "at": AN_HOUR_AGO_MS + number, "wh": wh}


class Device:
    """Publishes and listens, in a session that outlasts the broker's restarts."""

    def __init__(self, lab: Lab, broker: Mosquitto, name: str = "device") -> None:
        self.heard: list[Json] = []
        self.topics: set[str] = set()
        self.client = Client(CallbackAPIVersion.VERSION2, name, clean_session=False)
        self.client.username_pw_set(USER, PASSWORD)
        self.client.reconnect_delay_set(1, 1)
        self.client.on_message = lambda _, __, message: self.hear(message.topic, bytes(message.payload))
        self.client.connect(HOST, broker.port)
        self.client.subscribe("out/#", qos=1)
        self.client.loop_start()
        lab.callback(self.client.loop_stop)
        lab.callback(self.client.disconnect)

    def hear(self, topic: str, payload: bytes) -> None:
        if payload:
            self.topics.add(topic)
            self.heard.append(json.loads(payload))

    def publish(self, meter: object, body: Json) -> None:
        self.client.publish(f"meters/{meter}", body if isinstance(body, bytes) else json.dumps(body), qos=1)


def test_totals_are_exact_through_kills_and_restarts(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, meters("sum_by_key"))
    device, witness = Device(lab, broker), Witness(cluster, "all/*")
    connector = cluster.connect("mqtt", head(broker) + IN + OUT)
    connector.says("subscribed")
    until(lambda: len(device.heard) == 2)
    sent, unusable = {"all/total": 0, "all/count": 0}, set()

    def send(number: int) -> None:
        if number % 100 == 50:
            unusable.add(f"noise {number}")
            device.publish(0, f"noise {number}".encode())
        device.publish(number % 8, [reading(number, number + key, key) for key in range(50)])
        sent["all/total"] += sum(range(number, number + 50))
        sent["all/count"] += 50

    with load(send):
        torment(cluster, connector, broker.restart, lambda: cluster.read("all/count"))
    connector.while_running(lambda: cluster.read("all/count")["all/count"] >= sent["all/count"])
    assert cluster.read("all/*") == sent
    assert {entry["payload"] for entry in cluster.set_aside("mqtt")} == unusable
    changes = witness.up_to(sent)
    connector.while_running(lambda: changes[-1] in device.heard)
    assert without_repeats(device.heard)[2:] == changes


def test_the_broker_keeps_what_a_stalled_cluster_cannot_save(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab, "sys_interval 1"), Cluster(lab, meters("sum_by_key"))
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + IN)
    connector.says("subscribed")

    def ask_broker(figure: str) -> int:
        where = ["-h", HOST, "-p", str(broker.port), "-C", "1"]
        return int(subprocess.check_output(["mosquitto_sub", *where, "-t", f"$SYS/broker/{figure}"]))

    cluster.send(signal.SIGSTOP)
    for number in range(300):
        device.publish(1, reading(number) | {"padding": "x" * 2**20})
    until(lambda: ask_broker("publish/bytes/received") >= 300 * 2**20)
    assert ask_broker("store/messages/bytes") >= 300 * 2**20
    peak_kib = int(Path(f"/proc/{connector.child.pid}/status").read_text().split("VmHWM:")[1].split()[0])
    assert peak_kib < 200 * 1024
    connector.stop()
    cluster.send(signal.SIGCONT)
    connector.start()
    connector.while_running(lambda: cluster.read("all/count") == {"all/count": 300})


def test_what_cannot_be_used_is_listed_and_counted_and_the_graph_may_change(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, meters("sum_by_key", {"name": "m/old"}))
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + IN)
    connector.says("subscribed")
    device.publish(1, b"\xff")
    device.publish(1, [reading(1, 1.5), reading(2, 7)])
    device.publish("new", reading(3))
    device.publish(1, [reading(number) for number in range(10, 50_000)])
    connector.while_running(lambda: cluster.read("unusable") == {"unusable": 4})
    assert cluster.read("all/total") == {"all/total": 7}
    entries = cluster.set_aside("mqtt")
    causes = ["not JSON", 'reading 1: its "wh" is 1.5', 'no source "m/new"', "split it"]
    assert all(cause in entry["causes"][0] for cause, entry in zip(causes, entries, strict=True)), entries[:3]
    assert entries[0]["payload"] == [255]

    cluster.apply(meters("sum_by_key", {"name": "m/new"}))
    device.publish("old", reading(4))
    connector.while_running(lambda: cluster.read("unusable") == {"unusable": 5})
    cluster.apply(meters("sum_by_key", {"name": "m/newer"}))
    device.publish("newer", reading(5, 9))
    connector.while_running(lambda: cluster.read("m/newer,unusable") == {"m/newer": 9, "unusable": 5})
    cluster.apply(meters("sum_by_key", {"name": "m/newer", "type": "float"}))
    device.publish("newer", json.dumps(reading(6, 1.5)).encode("utf-8-sig"))
    connector.while_running(lambda: cluster.read("m/newer,unusable") == {"m/newer": 1.5, "unusable": 5})


def test_intervals_in_local_time_count_through_the_hour_that_comes_twice_and_can_be_withdrawn(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, meters("sum_by_key"))
    quarters = IN.replace("time =", "until =") + 'interval_ms = 900000\ntime_zone = "Europe/Oslo"\n'
    hours = IN.replace("meters/", "meters/hourly/") + 'until = "to"\n'
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + quarters + hours)
    connector.says("subscribed")
    # The quarters are shorter, so they count in its place.
    device.publish("hourly/1", {"id": 0, "wh": 7, "at": "2025-10-26T01:00:00Z", "to": "2025-10-26T02:00:00Z"})
    connector.while_running(lambda: cluster.read("all/total") == {"all/total": 7})
    for hour, minute in itertools.product([1, 2, 2, 3], range(0, 60, 15)):
        device.publish(1, {"id": 0, "wh": 250, "at": f"2025-10-26 {hour:02}:{minute:02}"})
    connector.while_running(lambda: cluster.read("all/total") == {"all/total": 4000})
    device.publish(1, {"id": 0, "wh": None, "at": "2025-10-26 03:45"})
    connector.while_running(lambda: cluster.read("all/total,unusable") == {"all/total": 3750, "unusable": 0})


def test_a_resumed_session_takes_new_topics_and_any_signal_can_go_out(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, meters("sum_by_key", {"name": "all/a+b #1"}))
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + IN.replace("meters/", "other/"))
    connector.says("subscribed")
    connector.stop()
    connector = cluster.connect("mqtt", head(broker) + IN + OUT)
    connector.says("subscribed")
    device.publish(1, reading(1, 5))
    connector.while_running(lambda: any(record["value"] == 5 for record in device.heard))
    assert "out/all/a%2Bb %231" in device.topics


def test_each_key_of_a_keyed_signal_has_a_topic(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, KEYED)
    cluster.run("write", "m/1", 5, "--key", 7)
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + OUT)
    connector.while_running(lambda: device.heard)
    cluster.run("write", "m/1", 6, "--key", 8)
    connector.while_running(lambda: len(device.heard) == 3)
    assert [(record.get("key"), record["value"]) for record in device.heard] == [(None, {"keys": {}}), (7, 5), (8, 6)]
    assert device.topics == {"out/all/used", "out/all/used/7", "out/all/used/8"}


def test_a_new_subscriber_gets_the_keys_that_are_there_and_no_others(lab: Lab) -> None:
    def graph(kind: str, value_type: str) -> Json:
        sources = [{"name": "m/1", "type": value_type}, {"name": "all/used/4", "initial": 77}]
        return {"sources": sources, "reactors": [KEYED["reactors"][0] | {"kind": kind}]}

    def retained(name: str) -> Json:
        late = Device(lab, broker, name)
        # The broker sends what it retains before it passes this on.
        late.client.publish("out/end", "{}", qos=1)
        until(lambda: {} in late.heard)
        return {(it["signal"], it.get("key")): it["value"] for it in late.heard if "value" in it}

    broker, cluster = Mosquitto(lab), Cluster(lab, graph("total_by_key", "int"))
    cluster.run("write", "m/1", 5, "--key", 7)
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + OUT)
    connector.while_running(lambda: len(device.heard) == 3)
    cluster.apply(graph("total_by_key", "float"))
    cluster.run("write", "m/1", 2.5, "--key", 4)
    connector.while_running(lambda: device.heard[-1].get("key") == 4)
    assert retained("a") == {("all/used", None): {"keys": {}}, ("all/used", 4): 2.5, ("all/used/4", None): 77}
    connector.stop()
    cluster.apply(graph("count", "float"))
    connector.start()
    connector.while_running(lambda: any(it.get("value") == 0 for it in device.heard))
    assert retained("b") == {("all/used", None): 0, ("all/used/4", None): 77}


def test_a_key_stays_retained_once_while_a_signal_of_its_topic_comes_and_goes(lab: Lab) -> None:
    def retained(name: str) -> Json:
        late = Device(lab, broker, name)
        late.client.publish("out/end", "{}", qos=1)
        until(lambda: {} in late.heard)
        return [it["value"] for it in late.heard if "key" in it]

    def write(value: int, key: int) -> None:
        cluster.run("write", "m/1", value, "--key", key)
        connector.while_running(lambda: any(it.get("key") == key and it["value"] >= value for it in device.heard))

    graph: Json = {"sources": [{"name": "m/1"}], "reactors": KEYED["reactors"][:1]}
    broker, cluster = Mosquitto(lab), Cluster(lab, graph)
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + OUT)
    write(5, 4)
    cluster.run("edit", "--source", "all/used/4")
    write(100, 7)
    assert sorted(retained("a")) == [5, 100]
    write(10, 4)
    cluster.apply(graph)
    write(200, 7)
    assert sorted(retained("b")) == [15, 300]


def test_a_commit_that_comes_late_skips_nothing(lab: Lab) -> None:
    broker, cluster = Mosquitto(lab), Cluster(lab, {"sources": [{"name": "all/\uffff"}]})
    device, connector = Device(lab, broker), cluster.connect("mqtt", head(broker) + OUT)
    connector.while_running(lambda: device.heard)
    assert device.topics == {"out/all/%EF%BF%BF"}
    connector.child.send_signal(signal.SIGSTOP)
    cluster.restart(cluster.nodes)
    cluster.run("write", "all/\uffff", 1)
    wave = json.dumps({"wave": json.loads(cluster.run("read", "--json", "*"))["wave"]}).encode()
    url = f"http://{cluster.nodes[0]['http'].removeprefix('http://')}/v1/sinks/mqtt%2Fgrid/commit"
    request = urllib.request.Request(url, wave, {"content-type": "application/json"})

    def commits() -> bool:
        with suppress(URLError), urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request):
            return True
        return False

    until(commits)
    cluster.run("write", "all/\uffff", 2)
    connector.child.send_signal(signal.SIGCONT)
    connector.while_running(lambda: device.heard[-1]["value"] == 2)
    assert [record["value"] for record in without_repeats(device.heard)] == [0, 1, 2]


def test_a_topic_that_the_broker_denies_stops_it_and_loses_nothing(lab: Lab) -> None:
    lab.file("rights", "pattern read #\n")
    broker, cluster = Mosquitto(lab, "acl_file rights"), Cluster(lab, {"sources": [{"name": "all/a"}]})
    connector = cluster.connect("mqtt", head(broker) + OUT)
    connector.fails('publish to "out/all/a"')
    cluster.run("write", "all/a", 1)
    lab.file("rights", "pattern readwrite #\n")
    broker.restart()
    device = Device(lab, broker)
    connector.start()
    connector.while_running(lambda: any(record["value"] for record in device.heard))
    assert without_repeats(device.heard)[-1]["value"] == 1 and cluster.set_aside("mqtt") == []


def test_tls_and_credentials_on_both_sides(lab: Lab) -> None:
    make_keys(lab)
    subprocess.run([program("mosquitto_passwd"), "-c", "-b", lab.folder / "users", USER, PASSWORD], check=True)
    port = next(PORTS)
    listener = [f"listener {port} {HOST}", "cafile ca.pem", "certfile server.pem", "keyfile server.pem"]
    broker = Mosquitto(lab, "password_file users", *listener, "require_certificate true")
    cluster = Cluster(lab, meters("sum_by_key"), "--tls")
    grant = ["keys", "token", "cluster/keys", "bridge", "--write", "m/*,unusable", "--read", "all/*"]
    token = lab.file("token", subprocess.check_output([WAVEFRONT, *grant], cwd=lab.folder, text=True))
    for node in cluster.nodes:
        access = ["--http", node["http"], "--ca", cluster.folder / "keys/ca.pem", "--token-file", token]
        until(partial(succeeds, WAVEFRONT, "status", *access))
    set_up = head(broker).replace(broker.address, f"{HOST}:{port}") + LOGIN + TLS + IN + OUT

    cluster.connect("mqtt", set_up.replace('"password"', '"guess"')).fails("NotAuthorized")
    cluster.connect("mqtt", set_up.replace("ca.pem", "stranger.pem")).fails("UnknownIssuer")
    device, connector = Device(lab, broker), cluster.connect("mqtt", set_up, "--token-file", token)
    connector.says("subscribed")
    device.publish(1, reading(1, 5))
    connector.while_running(lambda: any(record["value"] == 5 for record in device.heard))
