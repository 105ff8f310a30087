#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A reactor hangs and is quarantined. An edit then retunes an alarm behind it, and starts no reactor.
# In the control the other source has had a reading.
from lib import *


def test() -> int:
    c = Cluster(
        [source("x", initial=0), source("spare", initial=0)],
        [
            reactor("own", "unruly", ["x"], salt=0),
            reactor("sum", "sum", ["own", "spare"]),
            reactor("alarm", "threshold", ["sum"], on_below=50, off_above=60),
        ],
    )
    c.write(("x", 1), ("spare", int(CONTROL)))
    until(lambda: isinstance(c.read()["own"], dict), 30, "the quarantine")
    code, answer = c.edit(retune=[{"name": "alarm", "params": {"on_below": 40}}])
    return judge("the edit", (200, None), (code, answer.get("message")))


main(test)
