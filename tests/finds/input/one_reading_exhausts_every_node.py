"""One saved reading makes node after node run out of memory, and again after a restart, if `so_far` reads diamonds of sums.

Needs Python 3 and 5 GB of memory. Three nodes with default settings. A node that passes 1,500 MB is killed by this
script, in place of the kernel. The graph has 63 reactors: two totals, 30 layers of two sums, and a `so_far`.
With `--wide` it has 2,000 totals of one source, their sum and a `so_far`, and the batch has 30,000 readings.
The control puts a `max` in place of the `so_far`.
"""

# Also: --wide
from lib import *

LAYERS, READERS, READINGS, now = 30, 2000, 30_000, int(time.time() * 1000)
if "--wide" in sys.argv:
    reactors = [{"name": f"t{i}", "kind": "total", "inputs": ["m"]} for i in range(READERS)]
    reactors += [{"name": "all", "kind": "sum", "inputs": [it["name"] for it in reactors]}]
    updates, expected = [{"source": "m", "value": 1, "at_ms": now + i} for i in range(READINGS)], READERS * READINGS
else:
    reactors = [{"name": f"{side}0", "kind": "total", "inputs": ["m"]} for side in "ba"]
    reactors += [
        {"name": f"{side}{i}", "kind": "sum", "inputs": [f"a{i - 1}", f"b{i - 1}"]}
        for i in range(1, LAYERS + 1)
        for side in "ba"
    ]
    updates, expected = [{"source": "m", "value": 1, "at_ms": now}], 2**LAYERS
last = {"kind": "max"} if CONTROL else {"kind": "so_far", "params": {"zone": "UTC", "period": "year"}}
reactors += [{"name": "out", "inputs": [reactors[-1]["name"]], **last}]


def outcome(c):
    end = time.time() + 45
    while time.time() < end and len(c.dead()) < 2:
        code, frame = c.call("/v1/read?signals=out", node=min(set(range(c.n)) - set(c.dead())), timeout=5)
        if code == 200:
            return frame["values"]["out"]
        time.sleep(0.1)
    return f"no value, and {len(c.dead())} of 3 nodes past the cap (peaks {c.peak_mb} MB)"


with Cluster({"sources": [{"name": "m"}], "reactors": reactors}, cap_mb=1500) as c:
    if (answer := c.write("w", 1, updates))[0] != 200:
        cannot_run(answer)
    first = outcome(c)
    for i in range(c.n):
        c.kill(i)
    for i in range(c.n):
        c.start(i)
    second = outcome(c)
    print(f"expected {expected}, also after a restart of all nodes")
    print(f"got      {first}; after the restart: {second}")
    sys.exit(int([first, second] != [expected] * 2 or bool(c.capped)))
