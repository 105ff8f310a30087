"""A reactor takes 10 ms for each reading, and one falls due every 20 ms. After an outage of 3 s, all that have fallen
due come in one wave, which passes the time-out.

PROGRAM is checks/program. The control has no outage.
"""

from lib import *


def test() -> int:
    c = Cluster([source("work", ahead_ms=86_400_000)], [reactor("total", "slow", ["work"])], nodes=1)
    # Readings that are less than a minute ahead count at once.
    due = time.time() + 65
    series = {"source": "work", "at_ms": int(due * 1000), "step_ms": 20, "values": [10] * 400}
    c.must("POST", "/v1/write", {"writer": "w", "seq": 1, "updates": [series]})
    time.sleep(max(0, due + 2 - time.time()))
    if not CONTROL:
        c.kill(0)
        time.sleep(3)
        c.start(0)
    time.sleep(max(0, due + 12 - time.time()))
    return judge("the total", {"total": 4000}, c.read("total"))


main(test)
