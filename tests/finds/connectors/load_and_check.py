"""Load, faults and a checker for all three connectors at once. It is no find.

Needs paho-mqtt, psycopg, confluent-kafka, mosquitto, PostgreSQL and Tansu.
Usage: load_and_check.py PROGRAM [SEED [SECONDS [NODES]]] [--control]

Dated readings come in by MQTT and undated ones by Kafka. Plain and keyed signals go out to all three. Meanwhile
connectors, nodes and servers are killed, paused and cut off, second connectors start, and the graph changes. A
connector that ends is started again. At the end the totals must be exact, and each output must equal the cluster's history.
"""

import collections
import random

from confluent_kafka import Producer
from lib import *

PATTERNS = '["all/*", "extra/*"]'


def graph(draw=None):
    mqtt, kafka = [f"m/{n}" for n in range(4)], [f"k/{n}" for n in range(4)]
    sources = [{"name": name, "merge": "sum_by_key"} for name in mqtt] + [
        {"name": name, "merge": "sum"} for name in kafka
    ]
    sources += [{"name": f"kafka/grid/meters/{n}"} for n in range(3)] + [{"name": "unusable", "merge": "sum"}]
    reactors = [
        {"name": f"all/{side}/{kind}", "kind": kind, "inputs": names}
        for side, names in [("m", mqtt), ("k", kafka)]
        for kind in ("total", "count")
    ]
    reactors += [{"name": "all/used", "kind": "total_by_key", "inputs": ["m/0"]}]
    for n in range(6 if draw else 0):
        if draw.random() < 0.5:
            sources.insert(0, {"name": f"m/spare/{n}"})
        if draw.random() < 0.6:
            kind = "total_by_key" if n % 2 else draw.choice(["total", "count"])
            reactors.append({"name": f"extra/{n}", "kind": kind, "inputs": [draw.choice(mqtt)]})
    reactors += [{"name": "extra/fixed", "kind": "sum", "inputs": ["unusable"]}]
    return {"sources": sources, "reactors": reactors}


def changes_of(frames):
    """(signal, key, wave, value) for each change, with None for a removal."""
    for frame in frames:
        yield from ((name, None, frame["wave"], None) for name in frame.get("removed", []))
        for name, value in frame["values"].items():
            if isinstance(value, dict) and ("keys" in value or "changed" in value):
                if "keys" in value:
                    yield name, None, frame["wave"], {"keys": {}}
                yield from (
                    (name, int(key), frame["wave"], v) for key, v in value.get("keys", value.get("changed")).items()
                )
            else:
                yield name, None, frame["wave"], value


def without_repeats(messages):
    last = {}
    for message in messages:
        name = message["signal"], message.get("key")
        if message["wave"] > last.get(name, -1):
            last[name] = message["wave"]
            yield *name, message["wave"], message.get("value")


def test(lab):
    seed, seconds, nodes = ([int(word) for word in sys.argv[2:] if word.isdigit()] + [None] * 3)[:3]
    draw, cluster = random.Random(seed or 1), Cluster(lab, graph(), nodes=nodes or 3)
    broker, tansu, database = Mosquitto(lab), Tansu(lab, {"meters": 3, "out": 2}), Postgres(lab)
    to_broker, to_database, device = Proxy(lab, broker), Proxy(lab, database), Device(lab, broker)
    head = 'name = "grid"\nserver = "{}"\n'.format
    set_ups = {
        "mqtt": head(to_broker.address) + '[[in]]\ntopic = "meters/{n}"\nsource = "m/{n}"\nvalue = "wh"\nkey = "id"\n'
        f'time = "at"\n[out]\nsignals = {PATTERNS}\ntopic = "out/{{signal}}"\n',
        "kafka": head(tansu.address) + 'set_aside_counter = "unusable"\n[[in]]\ntopic = "meters"\nsource = "k/{$key}"\n'
        f'[out]\nsignals = {PATTERNS}\ntopic = "out"\n',
        "postgres": head(to_database.address) + f'username = "postgres"\n[out]\nsignals = {PATTERNS}\nhistory = true\n',
    }
    connectors = [cluster.connect(protocol, text) for protocol, text in set_ups.items()]
    connectors[0].says("subscribed")
    need(lambda: database.latest() and device.heard and records(tansu.address, "out", 2), "the snapshots")
    time.sleep(1.5)
    witness = cluster.start("witness", "watch", "--json", "all/*,extra/*").says("snapshot")
    producer = Producer({"bootstrap.servers": tansu.address, "reconnect.backoff.max.ms": 200, "log_level": 0})
    sent, done, ends, faults = collections.Counter(), threading.Event(), collections.Counter(), collections.Counter()
    noise, guard = set(), threading.RLock()

    def send():
        for n in range(200_000):
            if done.wait(0.01):
                return
            if n % 100 == 50:
                noise.add(f"noise {n}")
                device.publish("meters/0", f"noise {n}".encode(), settle=False)
            device.publish(
                f"meters/{n % 4}", [{"id": k, "at": AN_HOUR_AGO_MS + n, "wh": n + k} for k in range(5)], settle=False
            )
            sent.update({"all/m/total": 5 * n + 10, "all/m/count": 5})
            body = "noise" if n % 100 == 50 else json.dumps([n, n + 1])
            producer.produce("meters", body.encode(), str(n % 4).encode(), partition=n % 3)

    def supervise():
        for _ in range(20_000):
            if over.wait(0.2):
                return
            with guard:
                for connector in connectors:
                    if not connector.runs():
                        ends[connector.command[2], connector.child.returncode, connector.last_words()[:150]] += 1
                        connector.start()

    def pause(pids, longest):
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(draw.uniform(0.1, longest))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def kill_connector():
        with guard:
            connector = draw.choice(connectors)
            connector.stop(draw.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGINT]))
            connector.start()

    def pause_connector():
        with guard:
            if (connector := draw.choice(connectors)).runs():
                pause([connector.child.pid], 2)

    def second_connector():
        second = Process(lab, "second", *draw.choice(connectors).command)
        time.sleep(draw.uniform(0.1, 2))
        second.stop()

    def cut_off():
        proxy = draw.choice([to_broker, to_database])
        draw.choice([proxy.to_server, proxy.to_client]).clear()
        time.sleep(draw.uniform(0.1, 1.5))
        proxy.cut()

    def kill_node():
        cluster.restart([draw.choice(cluster.nodes)])

    def kill_all_nodes():
        cluster.restart(cluster.nodes)

    def pause_node():
        pause([draw.choice(cluster.nodes)["pid"]], 3)

    def pause_all_nodes():
        pause([node["pid"] for node in cluster.nodes], 3)

    def restart_server():
        draw.choice([broker, tansu, database]).restart()

    def pause_server():
        pause([draw.choice([broker, tansu]).process.child.pid], 2)

    def change_graph():
        cluster.apply(graph(draw))

    over = threading.Event()
    threads = [threading.Thread(target=work) for work in (send, supervise)]
    for thread in threads:
        thread.start()
        lab.callback(thread.join)
    lab.callback(done.set)
    lab.callback(over.set)
    kinds = [
        kill_connector,
        kill_connector,
        pause_connector,
        second_connector,
        cut_off,
        cut_off,
        kill_node,
        kill_node,
        kill_all_nodes,
        pause_node,
        pause_all_nodes,
        restart_server,
        pause_server,
        *[change_graph] * 4,
    ]
    end = time.monotonic() + (seconds or 60)
    while time.monotonic() < end:
        time.sleep(draw.uniform(0, 0.5))
        if not lab.control:
            fault = draw.choice(kinds)
            faults[fault.__name__] += 1
            fault()
    done.set()
    threads[0].join()
    producer.flush(60)
    stored = records(tansu.address, "meters", 3)
    values = [value for body in stored if body != b"noise" for value in json.loads(body)]
    expected = dict(sent) | {"all/k/total": sum(values), "all/k/count": len(values), "unusable": stored.count(b"noise")}
    wait(lambda: cluster.read("all/m/*,all/k/*,unusable") == expected, 60)
    print("faults:", dict(faults), *(f"\nended {count} times: {cause}" for cause, count in ends.items()))
    got = cluster.read("all/m/*,all/k/*,unusable")
    outcomes = [verdict(got == expected, expected, got)]
    listed = {entry["payload"] for entry in cluster.set_aside("mqtt")}
    outcomes.append(verdict(listed == noise, f"{len(noise)} set aside", len(listed)))
    time.sleep(2)
    first, *frames = [json.loads(line) for line in witness.log().split("\n")[:-1] if line.startswith("{")]
    truth = sorted(map(repr, changes_of(frames)))
    rows = "SELECT signal, key, wave, json FROM grid.history"
    outputs = {
        "mqtt": lambda: without_repeats(list(device.heard)),
        "kafka": lambda: without_repeats(map(json.loads, records(tansu.address, "out", 2))),
        "postgres": lambda: [(s, None if k is None else int(k), w, v) for s, k, w, v in database.query(rows)],
    }
    for name, output in outputs.items():

        def seen():
            return sorted(repr(change) for change in output() if change[2] > first["wave"])

        wait(lambda: seen() == truth, 40)
        got = seen()
        odd = f"lacks {sorted(set(truth) - set(got))[:4]}, extra {sorted(set(got) - set(truth))[:4]}"
        outcomes.append(verdict(got == truth, f"{len(truth)} changes in {name}", f"{len(got)}, {odd}"))
    now = {(s, k): v for s, k, _, v in changes_of([{"wave": 0, "values": cluster.read("all/*,extra/*")}])}
    latest = database.latest()
    outcomes.append(
        verdict(latest == now, f"{len(now)} rows in latest", len(latest) if latest == now else (latest, now))
    )
    return all(outcomes)


main(test)
