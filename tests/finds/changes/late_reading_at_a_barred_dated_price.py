"""A price shows 4 for a dated input, and a reading is billed at it. It hangs for a later time, and the bill gets another price
from then on. A late reading for the sound time must cost 4 as well, but the bill becomes unknown.

It needs the program of reactors.rs. In the control the price does not hang.
"""

from lib import *

HOUR = 3_600_000


def test() -> int:
    reactors = [reactor("price", "rounded", ["spot"]), reactor("bill", "bill", ["price", "use"])]
    c = Cluster([source("spot", initial=3), source("flat", initial=7), source("use")], reactors, nodes=1)
    then = int(time.time() * 1000) - 9 * HOUR
    c.write(("spot", 3, 0, then))
    c.write(("use", 100, 0, then + HOUR))
    c.read()
    c.write(("spot", 3 if CONTROL else -1, 0, then + 5 * HOUR))
    until(lambda: CONTROL or c.status().get("quarantined"), 20, "the bar")
    c.must_edit(rewire=[{"name": "bill", "replace": {"price": "flat"}}], from_ms=then + 5 * HOUR)
    if (before := c.read("bill")["bill"]) != 400:
        raise CannotRun(f"the bill is {before} before the late reading")
    c.write(("use", 10, 0, then + 2 * HOUR))
    return judge("the bill", 440, c.read("bill")["bill"])


main(test)
