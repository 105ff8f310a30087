#!/usr/bin/env python3
"""`so_far` and `close` over a float `sum` of bills leave out for good what one bill grew by while another awaited its first price.
The same goes for a float `bill` or `total` that reads a reactor which has no value at first.

Needs Python 3.9+ and faketime. Usage: SCRIPT PROGRAM [--control]. The control has ints in place of floats.
"""

from lib import *


def scenario():
    kind, day = "int" if CONTROL else "float", {"zone": "Europe/Oslo", "period": "day"}
    midnight = ms("2027-01-07T00:00+01:00")
    cluster = Cluster(
        {
            "sources": [
                {"name": "fixed", "type": kind, "initial": 10},
                {"name": "spot", "type": kind, "starts_empty": True},
                {"name": "meter/a", "type": kind},
                {"name": "meter/b", "type": kind},
                {"name": "meter/c", "type": kind, "starts_empty": True},
            ],
            "reactors": [
                reactor("bill/a", "bill", ["fixed", "meter/a"]),
                reactor("bill/b", "bill", ["spot", "meter/b"]),
                reactor("revenue", "sum", ["bill/a", "bill/b"]),
                reactor("scaled", "linear", ["meter/c"], weights=[40]),
                reactor("bill/c", "bill", ["fixed", "scaled"]),
                reactor("bill/c/today", "so_far", ["bill/c"], **day),
                reactor("today", "so_far", ["revenue"], **day),
                reactor("daily", "close", ["revenue"], **day),
            ],
        },
        clock=midnight - 12_000,
    )
    frames = cluster.follow("daily")
    for step in [
        update("meter/a", 100),
        update("meter/b", 2),
        update("spot", 20),
        update("meter/a", 1),
        update("meter/c", 1),
    ]:
        cluster.write([step])
    before = cluster.read()
    if cluster.now() >= midnight:
        raise CannotRun("the day ended too early")
    time.sleep((midnight - cluster.now()) / 1000 + 2)
    return verdict(
        ("revenue", 1050, before["revenue"]),
        ("so_far", 1050, before["today"]),
        ("the statement", 1050, statements(frames, "daily").get(midnight, {}).get("amount")),
        ("bill/c", 400, before["bill/c"]),
        ("its so_far", 400, before["bill/c/today"]),
    )


main(scenario)
