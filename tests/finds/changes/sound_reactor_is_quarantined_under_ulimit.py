#!/usr/bin/env python3
# Uses changes/lib.py. Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# Three nodes start under `ulimit -d` of LIMIT_MB. A sound reactor takes TAKE_MB of scratch memory in each run, and frees it.
# It must keep running. The control has no limit.
import resource
from pathlib import Path

from lib import *

LIMIT_MB, TAKE_MB = int(os.environ.get("LIMIT_MB", 1200)), int(os.environ.get("TAKE_MB", 100))


def test() -> int:
    if not CONTROL:
        resource.setrlimit(resource.RLIMIT_DATA, (LIMIT_MB << 20,) * 2)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    c = Cluster([source("kib")], [reactor("r", "greedy", ["kib"])], settings=["reactor_timeout_ms=10000"])
    time.sleep(1)
    expected, got = [TAKE_MB * 1000 + i for i in range(4)], []
    for value in expected:
        lines = Path(f"/proc/{c.process[0].pid}/status").read_text().splitlines()
        print(*(" ".join(line.split()) for line in lines if line.startswith(("VmData", "VmRSS"))))
        c.write(("kib", value))
        got.append(c.read("r")["r"])
        time.sleep(0.7)
    print("ended:", [p.poll() for p in c.process.values()])
    return judge("the reactor's values", expected, got)


main(test)
