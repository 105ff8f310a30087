#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A price of three hours ago is corrected, and so a bill changes. The price is a `linear` of the source, and its present
# value stays. `explain` must lead to the write, and it gives no cause at all. The control bills by the source itself.
from lib import *

HOUR = 3_600_000


def test() -> int:
    bill = reactor("bill", "bill", ["spot" if CONTROL else "price", "meter"])
    c = Cluster([source("spot"), source("meter")], [reactor("price", "linear", ["spot"], weights=[2]), bill])
    now = int(time.time() * 1000)
    c.write(("spot", 10, 0, now - 3 * HOUR), ("spot", 20, 0, now - HOUR), ("meter", 5, 0, now - 2 * HOUR))
    c.write(("spot", 900, 0, now - 3 * HOUR))
    print(c.command("explain", "bill", "--http", f"127.0.0.1:{c.http[0]}")[1])
    signals = c.must("GET", "/v1/explain?signal=bill")["signals"]
    return judge("the writes behind the change", [900], [it["value"] for each in signals for it in each["updates"]])


main(test)
