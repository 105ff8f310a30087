"""One sink has 3,000 patterns that share their few pieces, such as `*0*a*b*c*a*b*c*a*b*`. An edit that adds 20,000 meters with
zero-padded numbers then stalls every other sink of its node: each pattern is tried once for each 0 in each name.

--control gives that sink 3,000 patterns like `m/N/*`.
"""

import contextlib
import http.client
import itertools
import json
import threading
import time

from lib import CONTROL, Cluster, call, run


def meters(numbers):
    return [{"name": f"m/{number:012}/wh"} for number in numbers]


def follow(address, patterns, on_frame):
    link = http.client.HTTPConnection(address, timeout=100)
    link.request("GET", "/v1/subscribe?signals=" + ",".join(patterns))
    answer = link.getresponse()
    assert answer.status == 200, answer.read()

    def read():
        with contextlib.suppress(OSError, http.client.HTTPException):
            for line in answer:
                if line.startswith(b"data:"):
                    on_frame(json.loads(line[5:]))

    threading.Thread(target=read, daemon=True).start()


def main():
    codes = list(itertools.islice(itertools.product("abc", repeat=8), 0, 6000, 2))
    patterns = [f"m/{n}/*" if CONTROL else "*0*" + "*".join(code) + "*" for n, code in enumerate(codes)]
    own = [{"name": f"m/{n}/0" + "".join(code)} for n, code in enumerate(codes)]
    with Cluster({"sources": [{"name": "alarm"}, *own]}) as cluster:
        node, acknowledged, seen = cluster.http[1], {}, {}
        follow(node, patterns, lambda frame: None)
        follow(node, ["alarm"], lambda frame: seen.setdefault(frame["values"]["alarm"], time.time()))
        editing = threading.Timer(1, cluster.edit, [{"sources": meters(range(20_000))}])
        editing.start()
        for seq in range(1, 51):
            batch = {"writer": "w", "seq": seq, "updates": [{"source": "alarm", "value": seq}]}
            while call(cluster.http[0], "/v1/write", batch, timeout=60)[0] != 200:
                time.sleep(0.05)
            acknowledged[seq] = time.time()
            time.sleep(0.1)
        editing.join()
        deadline = time.time() + 30
        while 50 not in seen and time.time() < deadline:
            time.sleep(0.1)
        worst = max(seen.get(seq, time.time()) - at for seq, at in acknowledged.items())
        print(f"the sink of `alarm` had a write {worst:.2f} s after its receipt, at worst")
        return "within 2 s", "within 2 s" if worst <= 2 else f"after {worst:.1f} s"


run(main)
