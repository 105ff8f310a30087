#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A reactor asks for more memory than its node may have, which is 300 MB more than it has. The node must go on without it.
# In the control it asks for 10 MB.
import resource
from pathlib import Path

from lib import *

# Otherwise the allocator has a GiB in reserve that the limit does not see.
os.environ["MIMALLOC_ARENA_RESERVE"] = "32MiB"


def test() -> int:
    c = Cluster(
        [source("kib"), source("meter")],
        [reactor("greedy", "greedy", ["kib"]), reactor("used", "total", ["meter"])],
        nodes=1,
        settings=["reactor_timeout_ms=10000"],
    )
    node = c.process[0]
    limit = (int(Path(f"/proc/{node.pid}/status").read_text().split("VmData:")[1].split()[0]) << 10) + (300 << 20)
    resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (limit, limit))
    updates = [{"source": "kib", "value": 10_000 if CONTROL else 1_000_000}, {"source": "meter", "value": 5}]

    end, used = time.monotonic() + 25, None
    while used != 5 and node.poll() is None and time.monotonic() < end:
        c.request(0, "POST", "/v1/write", {"writer": "w", "seq": 1, "updates": updates}, timeout=2)
        used = c.request(0, "GET", "/v1/read?signals=greedy,used", timeout=2)[1].get("values", {}).get("used")
        time.sleep(0.1)
    print(c.log(0)[-600:])
    return judge("the node's exit status, and another reactor's value", (None, 5), (node.poll(), used))


main(test)
