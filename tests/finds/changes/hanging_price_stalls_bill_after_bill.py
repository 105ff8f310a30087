#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A user's price hangs, and is quarantined. Each of its 200 bills then gets a reading of that time, and must work out the
# price. That may stop a cell once, but not once for each bill. In the control the price does not hang.
import re

from lib import *

BILLS = 200


def test() -> int:
    c = Cluster(
        [source("spot", initial=3), *(source(f"meter/{i}") for i in range(BILLS))],
        [
            reactor("price", "rounded", ["spot"]),
            *(reactor(f"bill/{i}", "bill", ["price", f"meter/{i}"]) for i in range(BILLS)),
        ],
    )
    c.write(*((f"meter/{i}", 1000) for i in range(BILLS)))
    bad_ms = c.write(("spot", 2 if CONTROL else -1))["time_ms"]
    c.read("price", seconds=40)
    time.sleep(0.05)
    c.write(("spot", 4))
    c.write(*((f"meter/{i}", 10, 0, bad_ms + 1) for i in range(BILLS)))

    cells = int(re.search(r"(\d+) cells", c.log(0))[1])

    def stops() -> int:
        return sum(c.log(i).count("for a time in the past event=quarantined") for i in range(c.n))

    def answer() -> tuple[int, dict] | None:
        code, body = c.request(0, "GET", "/v1/read?signals=bill/*", timeout=2)
        return (code, body) if code == 200 or stops() > cells else None

    code, body = until(answer, 120, "the bills")
    print("stops:", stops())
    # As after any error of a price, the reading has the next good one.
    if code == 200:
        c.must_edit(reactors=[reactor("price", "max", ["spot"])])
        body = {"values": c.read("bill/*")}
    bills = {json.dumps(bill) for bill in body.get("values", {}).values()}
    return judge("at most one stop for each cell, and the bills", (True, {"4040"}), (stops() <= cells, bills))


main(test)
