"""How fast each output delivers a statement for each meter: a snapshot, a wave, and a wave with a kill in it."""

import argparse
import re
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition

from keyed import START_MS, STATEMENTS, graph, use
from processes import Cluster, Lab, Process
from servers import HOST, Mosquitto, Postgres, Tansu

OUT = 'name = "grid"\nserver = "{}"\n{}\n[out]\nsignals = ["invoice"]\n{}'
# Whether all statements of a revision have come.
Arrived = Callable[[int], bool]


def postgres(lab: Lab, meters: int, has_history: bool = False) -> tuple[str, Arrived]:
    server = Postgres(lab)

    def has_arrived(revision: int) -> bool:
        # Every wave comes whole.
        first = "SELECT json->'revision' FROM grid.latest WHERE signal = 'invoice' AND coalesce(key, -1) = 0"
        return server.query("SELECT to_regclass('grid.latest')") != [(None,)] and server.query(first) == [(revision,)]

    @lab.callback
    def check() -> None:
        assert server.query("SELECT sum((json->>'amount')::int) FROM grid.latest") == [(3 * meters,)]
        for revision in range(3 if has_history else 0):
            assert server.query(STATEMENTS.format(START_MS, revision)) == [(meters, meters, (revision + 1) * meters)]

    return OUT.format(server.address, 'username = "postgres"', "history = true" * has_history), has_arrived


def kafka(lab: Lab, meters: int) -> tuple[str, Arrived]:
    broker = Tansu(lab, {"out": 1})
    reader = Consumer({"bootstrap.servers": broker.address, "group.id": "plain"})
    set_up = OUT.format(broker.address, "", 'topic = "out"')
    return set_up, lambda revision: reader.get_watermark_offsets(TopicPartition("out", 0))[1] > (revision + 1) * meters


def mqtt(lab: Lab, meters: int) -> tuple[str, Arrived]:
    broker = Mosquitto(lab, "persistence false")
    reader = Process(lab, "reader", "mosquitto_sub", "-h", HOST, "-p", broker.port, "-t", "#", "-N", "-F", ".")
    set_up = OUT.format(broker.address, "", 'topic = "out/{signal}"')
    return set_up, lambda revision: reader.log_file.stat().st_size > (revision + 1) * meters


def measure(lab: Lab, protocol: str, meters: int, has_history: bool) -> None:
    billed = graph(meters, {"name": "price", "initial": 1})
    billed["reactors"][0] |= {"kind": "bill", "inputs": ["price", "wh"]}
    cluster = Cluster(lab, billed)
    use(cluster, meters, 1)
    broker = {"kafka": kafka, "mqtt": mqtt}.get(protocol)
    set_up, has_arrived = broker(lab, meters) if broker else postgres(lab, meters, has_history)
    connector, seconds = cluster.connect(protocol, set_up), 0.0
    # A broker gets repeats after a kill, so its count would tell nothing.
    for revision, title in enumerate(["snapshot", "wave", "wave, killed after a quarter"][: 2 if broker else 3]):
        start = time.monotonic()
        cluster.run("write", "price", revision + 1, "--at", time.strftime("%FT%TZ", time.gmtime(START_MS / 1000)))
        if revision == 2:
            time.sleep(seconds / 4)
            connector.stop()
            connector.start()
        while not has_arrived(revision):
            assert connector.child.poll() is None, connector.log()
            time.sleep(0.1)
        seconds, own = time.monotonic() - start, Path(f"/proc/{connector.child.pid}")
        (kilobytes,) = re.findall(r"VmHWM:\s*(\d+)", (own / "status").read_text())
        print(
            f"{title}: {seconds:.1f} s, {meters / seconds:,.0f} statements/s; the connector so far:"
            f" {int((own / 'schedstat').read_text().split()[0]) / 1e9:.1f} s of a core, {int(kilobytes) // 1000} MB",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("protocol", choices=["postgres", "kafka", "mqtt"])
    parser.add_argument("--meters", type=int, default=4_000_000)
    parser.add_argument("--history", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder)) as lab:
        Path(folder).chmod(0o755)
        measure(lab, options.protocol, options.meters, options.history)
