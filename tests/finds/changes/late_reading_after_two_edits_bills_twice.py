#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Key 1 of a `last` source sends only good, dated readings, and one of them is late. Key 9 sends one undated update.
# The source moves from `a` to `b` by a disconnect and then a connect, with no update between them. In the control key 9's is dated.
from lib import *

HOUR, KINDS = 3_600_000, {"register": {}, "energy": {"gap_ms": 24 * 3_600_000}}


def test() -> int:
    of = lambda who, has: [reactor(f"{who}_{it}", it, ["other", *[it] * has], **params) for it, params in KINDS.items()]
    c = Cluster([source(it) for it in ("other", *KINDS)], of("a", 1) + of("b", 0))
    now = int(time.time() * 1000)
    at = lambda hour: now - (24 - hour) * HOUR
    send = lambda hour: c.write(("register", 5000 + 100 * hour, 1, at(hour)), ("energy", 10, 1, at(hour)))
    for hour in range(21):
        if hour != 2:
            send(hour)
    c.write(*[(it, 0, 9, *[now] * CONTROL) for it in KINDS])
    c.must_edit(from_ms=at(20), reactors=of("a", 0))
    c.must_edit(from_ms=at(20), reactors=of("b", 1))
    for hour in (21, 22, 2):
        send(hour)
    shown = c.read("a_*,b_*")
    return judge("a + b", {"register": 2200, "energy": 220}, {it: shown[f"a_{it}"] + shown[f"b_{it}"] for it in KINDS})


main(test)
