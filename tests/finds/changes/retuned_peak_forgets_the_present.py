#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `peak` for ever has seen 900, and 6 s later 500. An edit then limits it to the last 5 s. In the control it has a
# limit of an hour before the edit.
from lib import *


def test():
    c = Cluster([source("load")], [reactor("peak", "peak", ["load"], **({"ms": 3_600_000} if CONTROL else {}))])
    c.write(("load", 900))
    time.sleep(6)
    written_ms = c.write(("load", 500))["time_ms"]
    c.must_edit(retune=[{"name": "peak", "params": {"ms": 5000}}])
    frame = c.must("GET", "/v1/read?signals=peak")
    if frame["time_ms"] - written_ms >= 5000:
        raise CouldNotRun("the machine is too slow")
    return judge("the peak of the last 5 s", 500, frame["values"]["peak"])


main(test)
