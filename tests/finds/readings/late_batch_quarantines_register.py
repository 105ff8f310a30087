#!/usr/bin/env python3
"""One batch with a reading that is a quarter of an hour late for each meter holds the standard `register` that reads them
for over 10 s. It is then quarantined for good, with the bill and the statements behind it.

Needs Python 3.9+, four cores, 4 GB of memory and about two minutes, most of which go to writing 41 days of readings.
Usage: SCRIPT PROGRAM [--control]. In the control the last two batches come in order.
METERS (12000) sets the size, and a faster machine needs more. With 2000 it takes 20 s, and shows only that outputs are over 2 s late.
"""

from concurrent.futures import ThreadPoolExecutor

from lib import *

METERS, READINGS, WRITERS = int(os.environ.get("METERS", 12_000)), 4000, 4


def scenario():
    names = [f"tx/{n}" for n in range(METERS // 5)]
    cluster = Cluster(
        {
            "sources": [{"name": name, "type": "float", "merge": "sum_by_key"} for name in names],
            "reactors": [
                reactor("used", "register", names),
                reactor("price", "tariff", zone="UTC", price=2),
                reactor("bill", "bill", ["price", "used"]),
            ],
        }
    )
    start = (cluster.now() // QUARTER - READINGS - 1) * QUARTER

    def row(names):
        return ",".join(
            '{"source":"%s","key":%d,"at_ms":T,"value":V}' % (name, key) for name in names for key in range(5)
        )

    def send(writer, seq, row, quarters):
        updates = ",".join(row.replace("T", str(start + n * QUARTER)).replace("V", str(1000 + n / 4)) for n in quarters)
        cluster.call("POST", "/v1/write", '{"writer":"%s","seq":%d,"updates":[%s]}' % (writer, seq, updates))

    def backfill(writer):
        own, step = row(names[writer::WRITERS]), max(1, 15_000 * WRITERS // METERS)
        for seq, first in enumerate(range(0, READINGS - 2, step), 1):
            send(f"gw{writer}", seq, own, range(first, min(first + step, READINGS - 2)))

    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(backfill, range(WRITERS)))
    last = [READINGS - 2, READINGS - 1][:: 1 if CONTROL else -1]
    send("last", 1, row(names), last[:1])
    print("before the last batch:", cluster.read("used,bill"), cluster.status()["quarantined"])
    time.sleep(2)
    send("last", 2, row(names), last[1:])
    began = time.time()
    got, used = cluster.read("used,bill"), METERS * (READINGS - 1) / 4
    waited = time.time() - began
    return verdict(
        ("used", used, got["used"]),
        ("bill", 2 * used, got["bill"]),
        ("quarantined", [], cluster.status()["quarantined"]),
        (f"the read after it, which took {waited:.1f} s, is answered within 2 s", True, waited <= 2),
    )


main(scenario)
