#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Each meter has a `register` and a low alarm over that and a shared offset. The offset is retuned.
# In the control its source has an `initial` of 1, not 0.
import threading

from lib import *

HOUR, COUNT = 3_600_000, 70_000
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
    reactors = [reactor("offset", "linear", ["k"], weights=[1])]
    for it in METERS:
        reactors += [reactor(f"{it}/used", "register", [it]), reactor(f"{it}/sum", "sum", [f"{it}/used", "offset"])]
        reactors += [reactor(f"{it}/low", "threshold", [f"{it}/sum"], on_below=5, off_above=10)]
    c = Cluster([source("k", initial=int(CONTROL)), *[it for it in SOURCES if it["name"] != "k"]], reactors)
    send(c, 0)
    send(c, 1)
    return stalls(c, lambda: edit(c, retune=[{"name": "offset", "params": {"weights": [2]}}]))


main(test)
