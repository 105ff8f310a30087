#!/usr/bin/env python3
# Needs the standard program, and a time after 04:00 UTC on the year's first day. Usage: SCRIPT PROGRAM [--control]
# A `close` by the hour has closed one past hour. An edit sets its period to a year. Then a reading from an earlier hour
# comes late. No statement may have an end that is yet to come. The control leaves the edit out.
from lib import *


def test():
    c = Cluster(
        [source("meter")],
        [reactor("total", "total", ["meter"]), reactor("statement", "close", ["total"], zone="UTC", period="hour")],
    )
    now_ms = c.write(("meter", 1))["time_ms"]
    c.write(("meter", 20, 0, now_ms - 2 * 3_600_000))
    print("before:", c.read("statement"))
    if not CONTROL:
        c.must_edit(retune=[{"name": "statement", "params": {"period": "year"}}])
    now_ms = c.write(("meter", 300, 0, now_ms - 3 * 3_600_000))["time_ms"]
    time.sleep(0.5)
    statement = c.read("statement")["statement"]
    print("after: ", statement, "at", now_ms)
    return judge("in how many days the closed period ends", 0, max(0, -((now_ms - statement["end_ms"]) // 86_400_000)))


main(test)
