#!/usr/bin/env python3
"""While a gateway's batches have a few readings from the day before, `close` never closes the hour that has ended.

Needs Python 3.9+ and faketime. Usage: SCRIPT PROGRAM [--control]. In the control no reading is of an earlier period.
"""

from lib import *


def scenario():
    end = ms("2027-01-07T12:00+01:00")
    cluster = Cluster(
        {
            "sources": [{"name": "tx", "merge": "sum_by_key"}],
            "reactors": [
                reactor("used", "total", ["tx"]),
                reactor("hourly", "close", ["used"], zone="Europe/Oslo", period="hour"),
            ],
        },
        clock=end - 6000,
    )
    frames, count, rng = cluster.follow("hourly"), 0, random.Random(1)
    if cluster.now() > end - 1000:
        raise CannotRun("the hour ended too early")
    while cluster.now() < end + 30_000:
        count += 1
        late = [cluster.now() if CONTROL else end - HOUR - rng.randrange(1, DAY) for _ in range(3)]
        cluster.write([update("tx", 1, at_ms, key) for key, at_ms in enumerate([cluster.now()] + late)])
        time.sleep(0.02)
    time.sleep(8)
    closed = [frame["time_ms"] - end for frame in frames if frame["values"].get("hourly", {}).get("end_ms") == end]
    print(
        f"{count} batches; the writer stopped 30 s after the end of the hour, which first closed after",
        closed[:1],
        "ms",
    )
    return verdict(("closed within 2 s of its end", True, bool(closed) and closed[0] <= 2000))


main(scenario)
