#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# One register has 3,000 meters with ten readings each. An edit gives each meter to a register of its own.
# A write must be readable within 2 s all the time. In the control the edit gives all to one new register.
import threading

from lib import *

N, MERGE = int(os.environ.get("N", 3000)), os.environ.get("MERGE")


def test() -> int:
    meters = [f"m{n}" for n in range(N)]
    each = [reactor(f"r_{name}", "register", [name]) for name in meters]
    feeder = lambda name, has: reactor(name, "register", ["other", *meters * has])
    c = Cluster(
        [source(name) for name in ("other", "probe", *meters)], [feeder("all", not MERGE), *(each if MERGE else [])]
    )
    start_ms = int(time.time() * 1000) - 3_600_000
    for n in range(10):
        c.write(*[(name, 1000 + n, 0, start_ms + n * 1000) for name in meters])
    time.sleep(1)
    added = [feeder("next", 1)] if CONTROL else each
    change = [feeder("all", 1)] if MERGE else [feeder("all", 0), *added]
    answers, longest, began = [], 0, time.monotonic()
    body = {"edit": {"reactors": change}}
    edit = threading.Thread(target=lambda: answers.append(c.request(0, "POST", "/v1/graph", body, timeout=120)))
    edit.start()
    calm_from = None
    while edit.is_alive() or time.monotonic() < (calm_from := calm_from or time.monotonic()) + 1:
        sent = time.monotonic()
        c.write(("probe", 1))
        c.read("probe,all", seconds=120)
        longest = max(longest, time.monotonic() - sent)
        time.sleep(0.05)
    print(f"the edit got {answers[0][0]} after {calm_from - began:.1f} s; the longest wait was {longest:.1f} s")
    return judge("a wait of over 2 s", False, longest > 2)


main(test)
