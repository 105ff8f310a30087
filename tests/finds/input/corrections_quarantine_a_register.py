"""One batch that corrects the newest reading of each of 5,000 meters gets their `register` quarantined for good.

Needs Python 3 and 3 GB of memory, and takes about a minute. Three nodes with default settings. Each meter has 30 days
of quarter hours. The graph also has a costly `digest` that never runs. Like any reactor of a user's own, it makes the time-out
1 s and not 10 s; with `--no-digest` the outputs are only late. The control sends new readings in place of corrections.
"""

import random

from lib import *

METERS, READINGS, STEP_MS = 5000, 2880, 900_000
GRAPH = {
    "sources": [{"name": "m", "merge": "sum_by_key"}, {"name": "other"}],
    "reactors": [{"name": "used", "kind": "register", "inputs": ["m"]}],
}
GRAPH["reactors"] += (
    []
    if "--no-digest" in sys.argv
    else [{"name": "solver", "kind": "digest", "inputs": ["other"], "params": {"rounds": 2 * 10**8}}]
)
start_ms = (int(time.time() * 1000) // STEP_MS - READINGS - 2) * STEP_MS
keys = random.Random(1).sample(range(10**6), METERS)
ROUND = ",".join('{"source":"m","key":%d,"value":VALUE,"at_ms":TIME}' % key for key in keys)
seq = 0


def send(c, readings):
    """Each is a quarter hour and the value that all meters show."""
    global seq
    seq += 1
    rounds = (
        ROUND.replace("VALUE", str(value)).replace("TIME", str(start_ms + at * STEP_MS)) for at, value in readings
    )
    body = ('{"writer":"w","seq":%d,"updates":[%s]}' % (seq, ",".join(rounds))).encode()
    if not any(c.call("/v1/write", body)[0] == 200 or time.sleep(0.2) for _ in range(100)):
        cannot_run("a batch was not taken")
    began = time.time()
    while (answer := c.call("/v1/read?signals=used"))[0] != 200 and time.time() < began + 30:
        time.sleep(0.1)
    return answer[1]["values"]["used"] if answer[0] == 200 else answer, time.time() - began


with Cluster(GRAPH) as c:
    for first in range(0, READINGS, 10):
        used, _ = send(c, [(at, 1000 + 10 * at) for at in range(first, first + 10)])
    if used != METERS * 10 * (READINGS - 1):
        cannot_run(f"the load gave {used}")
    time.sleep(3)
    _, wait = send(c, [(READINGS - 1 + CONTROL, 1000 + 10 * (READINGS - 1) + 1)])
    got, _ = send(c, [(READINGS + 1, 1000 + 10 * READINGS)])
    expected = METERS * 10 * READINGS
    print(f"expected {expected}, within 2 s, and nothing quarantined")
    print(f"got      {got}, after {wait:.1f} s, and quarantined {c.status().get('quarantined')}")
    sys.exit(int(got != expected or wait > 2))
