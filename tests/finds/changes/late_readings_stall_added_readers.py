#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# An edit adds 2,000 bills on one source that has a reading. One batch then brings 5,000 earlier readings, and no
# correction. The outputs must follow within 2 s. In the control the cluster is founded with those bills.
from lib import *

BILLS, READINGS = 2000, 5000


def test() -> int:
    bills = [reactor(f"bill/{i}", "bill", ["price", "meter"]) for i in range(BILLS)]
    sources = [source("price", initial=2), source("meter", merge="sum_by_key")]
    c = Cluster(sources, [reactor("total", "total", ["meter"]), *(bills if CONTROL else [])])
    at_ms = int(time.time() * 1000) - 3_600_000
    c.write(("meter", 0, 0, at_ms))
    if not CONTROL:
        c.must_edit(from_ms=0, reactors=bills)
    c.read("bill/*")
    c.write(*(("meter", 1, i % 50, at_ms - 1000 * (READINGS // 50 - i // 50)) for i in range(READINGS)))
    start = time.monotonic()
    _, answer = c.firm("GET", "/v1/read?signals=bill/*", seconds=45)
    seconds = time.monotonic() - start
    pages = [open(f"/proc/{it.pid}/statm").read().split()[1] for it in c.process.values()]
    print(f"{seconds:.1f} s, MiB:", [int(it) // 256 for it in pages])
    shown = {json.dumps(it) for it in answer.get("values", {}).values()}
    return judge("the bills, and in time", ({str(2 * READINGS)}, True), (shown, seconds <= 2))


main(test)
