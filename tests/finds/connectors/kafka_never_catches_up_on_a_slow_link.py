"""A Kafka input is 2 Mbit/s away from a cluster with 40,000 sources, and keeps up with 8,000 readings a second. After one pause of 8 s it
never catches up: a full batch takes over 1 s, which ends the session, and each session loads all sources again.

Needs confluent-kafka, Tansu, root and tc with htb. --control leaves out the pause.
--few-sources keeps the pause, and has 40 sources: the link itself is fast enough to catch up.
"""

from confluent_kafka import Producer
from lib import *

SOURCES, PER_S = 40 if "--few-sources" in sys.argv else 40_000, 8000


def slow_down(port):
    lines = ["qdisc add dev lo root handle 1: htb"]
    for at, side in enumerate(["sport", "dport"], 1):
        lines += [
            f"class add dev lo parent 1: classid 1:{at} htb rate 2mbit quantum 1514",
            f"qdisc add dev lo parent 1:{at} pfifo limit 20",
            f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:{at}",
        ]
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_segs", "1"], check=True)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def test(lab):
    broker, names = Tansu(lab, {"meters": 1}), [f"north/meter/{n}" for n in range(SOURCES)] + ["kafka/grid/meters/0"]
    cluster = Cluster(lab, {"sources": [{"name": name} for name in names]}, nodes=1)
    route = '[[in]]\ntopic = "meters"\nsource = "north/meter/{id}"\nvalue = "wh"\ntime = "at"\n'
    connector = cluster.connect("kafka", f'name = "grid"\nserver = "{broker.address}"\n{route}').says("subscribed")
    slow_down(cluster.nodes[0]["http"].split(":")[-1])
    producer, sent, done = Producer({"bootstrap.servers": broker.address, "log_level": 0}), [0], threading.Event()

    def send():
        start = time.monotonic()
        while not done.wait(max(start + sent[0] / PER_S - time.monotonic(), 0)):
            numbers = range(sent[0], sent[0] + 100)
            readings = [{"id": n * 7919 % SOURCES, "wh": n, "at": AN_HOUR_AGO_MS + n} for n in numbers]
            producer.produce("meters", json.dumps(readings).encode())
            sent[0] += 100

    threading.Thread(target=send, daemon=True).start()
    lab.callback(done.set)
    time.sleep(3)
    if not lab.control:
        connector.child.send_signal(signal.SIGSTOP)
        time.sleep(8)
        connector.child.send_signal(signal.SIGCONT)
    behind = []
    while len(behind) < 2 or (len(behind) < 8 and behind[-1] >= 4):
        time.sleep(5)
        behind.append(round((sent[0] - 100 * cluster.offsets()[0]) / PER_S, 1))
    got = f"seconds behind: {behind}; {connector.log().count('stood still')} times 'reading stood still'"
    got += f"; its status is {connector.child.poll()}, and its last words: {connector.last_words()}"
    return verdict(behind[-1] < 4, "under 4 s behind at the end", got)


if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
main(test)
