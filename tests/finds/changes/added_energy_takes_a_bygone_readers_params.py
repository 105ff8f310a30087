#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A meter moves from `quarters` to `hours`. Later `second` is added beside `hours`, with the same params and an earlier date. A reading then comes that is
# dated between the two edits, when only `hours` had the meter. In the control `quarters` never had it.
from lib import *

HOUR = 3_600_000


def test() -> int:
    energy = lambda name, has, ms: reactor(name, "energy", ["other", *["kw"] * has], interval_ms=ms)
    now = lambda: int(time.time() * 1000)
    c = Cluster(
        [source("other"), source("kw")], [energy("quarters", not CONTROL, HOUR // 4), energy("hours", CONTROL, HOUR)]
    )
    c.write(("kw", 0, 0, now() - HOUR))
    c.must_edit(reactors=[energy("quarters", 0, HOUR // 4), energy("hours", 1, HOUR)])
    time.sleep(1)
    c.write(("kw", 0, 0, now()))
    time.sleep(1)
    at_ms = now()
    time.sleep(1)
    c.must_edit(from_ms=at_ms, reactors=[energy("second", 1, HOUR)])
    c.write(("kw", 100, 0, at_ms))
    return judge("an hour at 100 kW", {"hours": 100, "quarters": 0, "second": 100}, c.read("hours,quarters,second"))


main(test)
