#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `register` moves from bill a to b. Later b is removed and c takes its place from b's date. A reading from b's time comes after
# that, and no bill counts it. The control removes a when it loses the register, and c then counts the reading.
from lib import *


def test() -> int:
    bill, now = lambda name, *more: reactor(name, "bill", ["price", "other", *more]), lambda: int(time.time() * 1000)
    sources = [source("dial"), source("other"), source("price", initial=2)]
    c = Cluster(sources, [reactor("used", "register", ["dial"]), bill("a", "used")])
    c.write(("dial", 1000, 0, now() - 3_600_000))
    if CONTROL:
        moved = c.must_edit(from_ms=0, reactors=[bill("b", "used")], remove=["a"], drop_state=["a"])
    else:
        moved = c.must_edit(reactors=[bill("b", "used"), bill("a")])
    time.sleep(2)
    taken = now()
    time.sleep(2)
    c.must_edit(from_ms=moved["plan"]["dates"][0]["from_ms"], reactors=[bill("c", "used")], remove=["b"], drop_state=["b"])
    c.write(("dial", 1100, 0, taken))
    print(values := c.read())
    return judge("100 were used at a price of 2, and all bills together show", 200, values.get("a", 0) + values["c"])


main(test)
