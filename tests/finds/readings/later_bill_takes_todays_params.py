#!/usr/bin/env python3
"""A bill that is added after its price was retuned prices a reading from before that by the new params.
With --state, one whose price has state takes that price's present value for all earlier times.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [--control]. In the control the bill is there from the start.
"""
# Also: --state

from lib import *


def graph(weight: int, fee: int, spot: str, has_bill: bool) -> dict:
    reactors = [
        reactor("steps", "total", ["step"]),
        reactor("part", "linear", [spot], weights=[weight]),
        reactor("price", "sum", ["part", "fee"]),
    ]
    reactors += [reactor("bill", "bill", ["steps" if "--state" in sys.argv else "price", "meter"])] * has_bill
    sources = [{"name": name} for name in ("day_ahead", "intraday", "meter", "step")]
    return {"sources": [*sources, {"name": "fee", "initial": fee}], "reactors": reactors}


def passed_time(cluster: Cluster) -> int:
    """A time between the waves so far and those of the next request."""
    cluster.write([update("step", 1)])
    time.sleep(0.05)
    at_ms = cluster.now()
    time.sleep(0.05)
    return at_ms


def scenario() -> int:
    cluster = Cluster(graph(1, 0, "day_ahead", CONTROL))
    cluster.write([update("day_ahead", 10, cluster.now() - HOUR), update("intraday", 20, cluster.now() - HOUR)])
    times = [passed_time(cluster)]
    for weight, fee, spot in [(2, 0, "day_ahead"), (2, 3, "intraday")]:
        cluster.apply(graph(weight, fee, spot, CONTROL))
        times.append(passed_time(cluster))
    cluster.restart(0, 1, 2)
    cluster.apply(graph(3, 3, "intraday", True))
    times.append(passed_time(cluster))
    cluster.write([update("meter", 100**place, at_ms) for place, at_ms in enumerate(times)])
    bill = cluster.read("bill")["bill"]
    if "--state" in sys.argv:
        return verdict(("a right or unknown bill", 4_03_02_01, 4_03_02_01 if "unknown" in str(bill) else bill))
    return verdict(("readings at the prices 63, 43, 20 and 10", 63_43_20_10, bill))


main(scenario)
