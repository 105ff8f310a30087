"""Two batches for 200,000 meters, numbered in order and with equal values, get `total_by_key` quarantined for good.

Needs Python 3. Three nodes with default settings. The control sends the same updates in a shuffled order.
"""

import random

from lib import *

METERS, BATCH = 200_000, 100_000
GRAPH = {
    "sources": [{"name": "pulses", "merge": "sum"}, {"name": "other"}],
    "reactors": [{"name": "by_meter", "kind": "total_by_key", "inputs": ["pulses"]}],
}
keys = list(range(METERS))
if CONTROL:
    random.Random(1).shuffle(keys)


def read(c, path):
    began = time.time()
    while (answer := c.call(path))[0] != 200 and time.time() < began + 50:
        time.sleep(0.1)
    return answer[1].get("values", answer[1]) if isinstance(answer[1], dict) else answer, time.time() - began


def write(c, seq, keys):
    updates = [{"source": "pulses", "key": key, "value": 1} for key in keys]
    if not any(c.write("gateway", seq, updates)[0] == 200 or time.sleep(0.5) for _ in range(40)):
        cannot_run("a batch was not taken")


with Cluster(GRAPH) as c:
    waits = []
    for seq, start in enumerate(range(0, METERS, BATCH), 1):
        write(c, seq, keys[start : start + BATCH])
        waits.append(round(read(c, "/v1/read?signals=by_meter&keys=7")[1], 1))
    write(c, seq + 1, [7])
    got, _ = read(c, "/v1/read?signals=by_meter&keys=7,199999")
    expected = {"by_meter": {"keys": {"7": 2, "199999": 1}}}
    print(f"expected {expected}, each batch's output within 2 s, and nothing quarantined")
    print(f"got      {got}, outputs after {waits} s, quarantined {c.status().get('quarantined')}")
    sys.exit(int(got != expected or max(waits) > 2))
