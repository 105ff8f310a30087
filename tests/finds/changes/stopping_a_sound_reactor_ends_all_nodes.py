#!/usr/bin/env python3
# Uses changes/lib.py. Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# Three nodes start under `ulimit -d` of 1100 MB, and use 32 MB. A reactor takes 25 MB of scratch memory in one run.
# All nodes must go on. In the control it takes 10 MB.
import resource

from lib import *


def test() -> int:
    resource.setrlimit(resource.RLIMIT_DATA, (1100 << 20,) * 2)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    c = Cluster([source("kib")], [reactor("r", "greedy", ["kib"])], settings=["reactor_timeout_ms=10000"])
    time.sleep(1)
    updates = [{"source": "kib", "value": 10_000 if CONTROL else 25_000}]
    c.firm("POST", "/v1/write", {"writer": "w", "seq": 1, "updates": updates}, seconds=3)
    time.sleep(4)
    print(c.log(0)[-300:])
    return judge("the nodes' exit statuses", [None] * 3, [p.poll() for p in c.process.values()])


main(test)
