"""One HTTP read of 48 keyed signals, each under the limit of 250,000 keys, holds up other clients' outputs for seconds.

Needs Python 3 and 3 GB of memory. Three nodes with default settings. The control reads 1,000 keys of each.
"""

import random

from lib import *

SIGNALS, KEYS, BATCH = 48, 200_000, 20_000
GRAPH = {
    "sources": [{"name": "m", "merge": "sum"}, {"name": "other"}],
    "reactors": [{"name": f"k{i}", "kind": "total_by_key", "inputs": ["m"]} for i in range(SIGNALS)],
}
r = random.Random(1)
keys = r.sample(range(KEYS), KEYS)

with Cluster(GRAPH) as c:
    for seq in range(KEYS // BATCH):
        updates = [{"source": "m", "key": key, "value": r.randrange(5000)} for key in keys[seq * BATCH :][:BATCH]]
        for call in (lambda: c.write("w", seq + 1, updates), lambda: c.call("/v1/read?signals=k*&keys=1")):
            if not any(call()[0] == 200 or time.sleep(0.5) for _ in range(20)):
                cannot_run("the load was not taken")
    time.sleep(8)
    with Bystander(c, node=1) as plain, Bystander(c, signal="k0&keys=1", node=2) as keyed:
        link, began, size = c.connect(0, timeout=60), time.time(), 0
        link.request("GET", "/v1/read?signals=k*" + CONTROL * ("&keys=" + ",".join(map(str, range(1000)))))
        answer = link.getresponse()
        while part := answer.read(1 << 20):
            size += len(part)
        took = time.time() - began
        time.sleep(4)
    print(f"the read got {answer.status} and {size >> 20} MB in {took:.1f} s")
    print("expected clients of the other two nodes to read their saved writes within 2 s")
    print(
        f"got      {plain.read_s:.1f} s for an unrelated source and {keyed.read_s:.1f} s for one key; writes waited {plain.write_s:.1f} s"
    )
    print([line[11:] for i in range(c.n) for line in c.log(i).splitlines() if "node_down" in line or "elected" in line])
    sys.exit(int(max(plain.read_s, keyed.read_s) > 2))
