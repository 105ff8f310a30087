"""One sink follows 2,000 meters by `meter/N/*`. A small edit of the graph then stalls every other sink of its node.

Needs only the program. --control has that sink name the same signals without `*`.
"""

import http.client
import json
import threading
import time

from lib import CONTROL, Cluster, call, run

METERS, FOLLOWED = 60_000, 2000
GRAPH = {
    "sources": [{"name": "alarm"}] + [{"name": f"m/{i}/wh"} for i in range(METERS)],
    "reactors": [{"name": f"m/{i}/total", "kind": "total", "inputs": [f"m/{i}/wh"]} for i in range(METERS)],
}


def follow(address, patterns, on_frame):
    link = http.client.HTTPConnection(address, timeout=100)
    link.request("GET", "/v1/subscribe?signals=" + ",".join(patterns))
    answer = link.getresponse()
    assert answer.status == 200, answer.read()

    def read():
        for line in answer:
            if line.startswith(b"data:"):
                on_frame(json.loads(line[5:]))

    threading.Thread(target=lambda: _quietly(read), daemon=True).start()


def _quietly(work):
    try:
        work()
    except (OSError, http.client.HTTPException):
        pass


def main():
    with Cluster(GRAPH) as cluster:
        node, acknowledged, seen = cluster.http[1], {}, {}
        ends = ["wh", "total"] if CONTROL else ["*"]
        follow(node, [f"m/{i}/{end}" for i in range(FOLLOWED) for end in ends], lambda frame: None)
        follow(node, ["alarm"], lambda frame: seen.setdefault(frame["values"]["alarm"], time.time()))
        time.sleep(2)
        editing = threading.Timer(1, cluster.edit, [{"sources": [{"name": "one-more"}]}])
        editing.start()
        for seq in range(1, 61):
            while (
                call(node, "/v1/write", {"writer": "w", "seq": seq, "updates": [{"source": "alarm", "value": seq}]})[0]
                != 200
            ):
                time.sleep(0.05)
            acknowledged[seq] = time.time()
            time.sleep(0.1)
        editing.join()
        deadline = time.time() + 60
        while 60 not in seen and time.time() < deadline:
            time.sleep(0.1)
        worst = max(seen.get(seq, time.time()) - at for seq, at in acknowledged.items())
        print(f"the sink of `alarm` had a write {worst:.2f} s after its receipt, at worst")
        return "within 2 s", "within 2 s" if worst <= 2 else f"after {worst:.1f} s"


run(main)
