#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A meter's reading is billed to customer a. An edit moves the meter to customer b. Then the reading is corrected.
# The control sends the correction just before the edit.
from lib import *


def test():
    c = Cluster(
        [source("price", initial=2), source("meter"), source("a/other"), source("b/other")],
        [
            reactor("a/bill", "bill", ["price", "a/other", "meter"]),
            reactor("b/bill", "bill", ["price", "b/other"]),
            reactor("a/total", "total", ["a/other", "meter"]),
            reactor("b/total", "total", ["b/other"]),
        ],
    )
    at_ms = int(time.time() * 1000) - 3_600_000
    c.write(("meter", 1000, 0, at_ms))
    steps = [
        lambda: c.must_edit(
            rewire=[{"name": f"a/{kind}", "remove": ["meter"]} for kind in ("bill", "total")]
            + [{"name": f"b/{kind}", "add": ["meter"]} for kind in ("bill", "total")]
        ),
        lambda: c.write(("meter", 100, 0, at_ms)),
    ]
    for step in reversed(steps) if CONTROL else steps:
        step()
    return judge(
        "after 1000 is corrected to 100, at a price of 2",
        {"a/bill": 200, "a/total": 100, "b/bill": 0, "b/total": 0},
        dict(sorted(c.read("*/bill,*/total").items())),
    )


main(test)
