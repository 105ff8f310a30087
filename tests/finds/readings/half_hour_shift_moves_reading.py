#!/usr/bin/env python3
"""Where the clocks change by half an hour, hourly statements overlap, and a reading's period depends on the order of arrival.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. The control is a day later, when the clocks do not change.
"""

from lib import *


def scenario():
    change = ms("2026-10-04T02:00+10:30") + (DAY - 30 * MINUTE) * CONTROL
    hourly = {"zone": "Australia/Lord_Howe", "period": "hour"}
    cluster = Cluster(
        {
            "sources": [{"name": name, "merge": "sum"} for name in ("in_order", "reversed")],
            "reactors": [reactor(f"{name}/hourly", "close", [name], **hourly) for name in ("in_order", "reversed")],
        }
    )
    frames, readings = cluster.follow(), [(5, change - 10 * MINUTE), (700, change + 10 * MINUTE)]
    for name, order in [("in_order", readings), ("reversed", readings[::-1])]:
        for value, at_ms in order:
            cluster.write([update(name, value, at_ms)])
    time.sleep(2)
    minutes = lambda name: sorted(
        ((it["start_ms"] - change) // MINUTE, (it["end_ms"] - change) // MINUTE, it["amount"])
        for it in statements(frames, f"{name}/hourly").values()
    )
    periods = minutes("in_order")
    return verdict(
        ("statements as (start, end, amount), in minutes from the change", periods, minutes("reversed")),
        ("the second starts where the first ends", periods[0][1], periods[-1][0]),
    )


main(scenario)
