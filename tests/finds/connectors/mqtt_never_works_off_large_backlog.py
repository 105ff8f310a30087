"""The cluster is away while more than 64 MiB of messages come. The connector then saves its 64 MiB as one run, during
which it sends neither pings nor acknowledgements. The broker drops it for that and delivers the same 64 MiB again, for ever.

Needs paho-mqtt, mosquitto and about 1 GB of memory. The nodes are 50 ms apart, so that saving 64 MiB takes about 35 s
even on a fast machine. With --control the backlog is 60 MiB in place of 70.
"""

from lib import *

METERS = 1000
ROUTE = '[[in]]\ntopic = "gateways/{{tx}}"\neach = "meters"\nsource = "{0}/{{tx}}"\nkey = "id"\nvalue = "{0}"\ntime = "at"\n'


def test(lab):
    names = [f"{unit}/{tx}" for unit in "wv" for tx in range(100)]
    graph = {
        "sources": [{"name": name, "merge": "sum_by_key"} for name in names],
        "reactors": [{"name": "count", "kind": "count", "inputs": names}],
    }
    broker, cluster = Mosquitto(lab), Cluster(lab, graph, "--link-delay-ms", "50..50")
    set_up = f'name = "grid"\nserver = "{broker.address}"\n' + ROUTE.format("w") + ROUTE.format("v")
    device, connector = Device(lab, broker), cluster.connect("mqtt", set_up).says("subscribed")
    meters = json.dumps([{"id": n, "w": n * 7 % 9, "v": n * 3 % 7} for n in range(METERS)], separators=(",", ":"))
    messages = ((60 if lab.control else 70) << 20) // len(meters)
    cluster.send(signal.SIGSTOP)
    for n in range(messages):
        body = f'{{"at":{AN_HOUR_AGO_MS + n // 100 * 1000},"meters":{meters}}}'
        device.publish(f"gateways/{n % 100}", body.encode(), settle=n % 100 == 99 or n == messages - 1)
    cluster.send(signal.SIGCONT)
    expected, counts, end = 2 * METERS * messages, [], time.monotonic() + 95
    while time.monotonic() < end and counts[-1:] != [expected]:
        time.sleep(5)
        counts.append(cluster.value("count"))
    drops = broker.process.log().count("wavefront-grid-in has exceeded timeout")
    if counts[-1] != expected and counts[-1] != counts[-6]:
        raise CannotRun(f"this machine is too slow: {counts}")
    return verdict(
        counts[-1] == expected,
        f"count = {expected}",
        f"every 5 s: {counts}; the broker dropped the connector {drops} times, and it runs: {connector.runs()}",
    )


main(test)
