#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# An alarm is on below 50, and its input shows 1000: a `total` plus a source that states `initial` = 0. An edit lowers the
# limit to 40, which can bring on no alarm. In the control that source has had another value.
from lib import *


def test() -> int:
    c = Cluster(
        [source("meter", merge="sum"), source("spare", initial=0)],
        [
            reactor("total", "total", ["meter"]),
            reactor("stock", "sum", ["total", "spare"]),
            reactor("alarm", "threshold", ["stock"], on_below=50, off_above=60),
        ],
        nodes=1,
    )
    c.write(("meter", 1000), ("spare", int(CONTROL)))
    code, answer = c.edit(retune=[{"name": "alarm", "params": {"on_below": 40}}])
    return judge("the edit, and the alarm", (200, None, False), (code, answer.get("message"), c.read()["alarm"]))


main(test)
