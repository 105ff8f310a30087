#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Registers are moved from one `energy` to another, and one reading of each is corrected. The control makes no move.
import threading

from lib import *

HOUR, COUNT = 3_600_000, 20_000
METERS = [f"m{n}" for n in range(COUNT)]
SOURCES = [source("other"), source("k", initial=0), *map(source, METERS)]
START = int(time.time() * 1000) - 100 * HOUR


def send(c: Cluster, hour: int, more: int = 0) -> None:
    for first in range(0, COUNT, 20_000):
        c.write(*[(it, 1000 + 100 * hour + more, 0, START + hour * HOUR) for it in METERS[first : first + 20_000]])


def edit(c: Cluster, **parts) -> None:
    c.must("POST", "/v1/graph", {"edit": parts}, timeout=100)


def stalls(c: Cluster, step) -> int:
    "Whether an unrelated write and the read after it take over 3 s meanwhile."
    done, waits = threading.Event(), []

    def probe():
        while not done.wait(0.02):
            began, batch = time.monotonic(), {"writer": "p", "seq": len(waits) + 1}
            c.firm("POST", "/v1/write", {**batch, "updates": [{"source": "other", "value": 1}]}, timeout=100)
            c.firm("GET", "/v1/read?signals=other", timeout=100)
            waits.append(time.monotonic() - began)

    time.sleep(2)
    (thread := threading.Thread(target=probe, daemon=True)).start()
    step()
    time.sleep(1.5)
    done.set()
    thread.join()
    return judge(f"the longest wait, {max(waits):.1f} s, is under 3 s", True, max(waits) < 3)


def test() -> int:
    registers = [reactor(f"{it}/used", "register", [it]) for it in METERS]
    of = lambda name, has: reactor(name, "energy", ["k", *[it["name"] for it in registers * has]], interval_ms=HOUR)
    c = Cluster(SOURCES, [*registers, of("a", 1), of("b", 0)])
    for hour in range(3):
        send(c, hour)
    if not CONTROL:
        edit(c, reactors=[of("a", 0), of("b", 1)])
    return stalls(c, lambda: send(c, 2, more=5))


main(test)
