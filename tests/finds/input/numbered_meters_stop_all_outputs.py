"""First readings of 0 for 400,000 numbered meters are saved at once, and then stop all outputs, also after a restart.

Needs Python 3. Three nodes with default settings, and a graph of two sources and no reactor. The readings come in
four batches. The control sends the same readings in a shuffled order.
"""

import random

from lib import *

METERS, BATCH = 400_000, 100_000
keys = list(range(METERS))
if CONTROL:
    random.Random(1).shuffle(keys)


def wait_for_other(c, value, seconds):
    """How long it takes until a write to the unrelated source shows, or None."""
    began = time.time()
    while time.time() < began + seconds:
        if c.write("other", value, [{"source": "other", "value": value}], timeout=3)[0] == 200:
            code, frame = c.call("/v1/read?signals=other", timeout=5)
            if code == 200 and frame["values"]["other"] == value:
                return round(time.time() - began, 1)
        time.sleep(0.1)


with Cluster({"sources": [{"name": "meters", "merge": "sum_by_key"}, {"name": "other"}]}) as c:
    at_ms, bodies = int(time.time() * 1000), []
    for start in range(0, METERS, BATCH):
        updates = [{"source": "meters", "key": key, "value": 0, "at_ms": at_ms} for key in keys[start : start + BATCH]]
        bodies.append(json.dumps({"writer": "gateway", "seq": len(bodies) + 1, "updates": updates}).encode())
    began, saved = time.time(), 0
    while saved < len(bodies) and time.time() < began + 10:
        saved += c.call("/v1/write", bodies[saved])[0] == 200
    print(f"{saved * BATCH} readings were saved in {time.time() - began:.1f} s")
    before = wait_for_other(c, 1, 30)
    health = c.status().get("health")
    for i in range(c.n):
        c.kill(i)
    for i in range(c.n):
        c.start(i)
    after = wait_for_other(c, 2, 60)
    print("expected a write to another source to show within 2 s, and within 60 s of a restart of all nodes")
    print(
        f"got      {'over 30' if before is None else before} s (health: {health}), and {'over 60' if after is None else after} s"
    )
    sys.exit(int(before is None or before > 2 or after is None))
