#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `register` and an `energy` are added, with bills, for meters that have been reporting. A reading from before that is
# then corrected by a little. They never counted it, so they must stay as they are, or show an error.
# The control sends the old readings again unchanged.
from lib import *

HOUR = 3_600_000


def test() -> int:
    sources = [source("dial"), source("kw", type="float"), source("price", initial=2)]
    c = Cluster(sources, [reactor("seen", "count", ["dial"])])
    start = int(time.time() * 1000) - 100 * HOUR
    for hour in range(90):
        c.write(("dial", 1000 + 100 * hour, 0, start + hour * HOUR), ("kw", 100.0, 0, start + hour * HOUR))
    added = [reactor("used", "register", ["dial"]), reactor("bill", "bill", ["price", "used"])]
    c.must_edit(from_ms=start + 90 * HOUR, reactors=[*added, reactor("kwh", "energy", ["kw"], interval_ms=HOUR), reactor("sum", "total", ["kw"])])
    for hour in range(90, 93):
        c.write(("dial", 1000 + 100 * hour, 0, start + hour * HOUR), ("kw", 100.0, 0, start + hour * HOUR))
    before, by = c.read("used,bill,kwh,sum"), 0 if CONTROL else 1
    c.write(("dial", 1000 + by, 0, start), ("kw", 100.0 + by, 0, start))
    after = {name: before[name] if isinstance(it, dict) else it for name, it in c.read("used,bill,kwh,sum").items()}
    return judge("after a correction by 1 of a reading that none of them counted", before, after)


main(test)
