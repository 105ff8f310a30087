#!/usr/bin/env python3
"""200,000 cumulative meters on 40,000 sources and 6,000 reactors, on five nodes that are killed in turn. Readings come
late, twice and corrected. Every feeder's use, bill, peak, count and hourly statements are compared with plain sums.

Needs Python 3.9+, 6 GB of memory and about two minutes. Usage: SCRIPT PROGRAM. Exits 1 on a difference.
"""

import random

from lib import *

FEEDERS, SLOTS, METERS = 1000, 24, 200


def scenario():
    rng, sources, reactors = random.Random(1), [{"name": "spot", "starts_empty": True}], []
    for f in range(FEEDERS):
        own = [f"tx/{f}/{n}" for n in range(METERS // 5)]
        sources += [{"name": name, "merge": "sum_by_key"} for name in own]
        reactors += [
            reactor(f"f/{f}/used", "register", own),
            reactor(f"f/{f}/n", "count", own),
            reactor(f"f/{f}/bill", "bill", ["spot", f"f/{f}/used"]),
            reactor(f"f/{f}/peak", "peak", [f"f/{f}/used"]),
            reactor(f"f/{f}/day", "window", [f"f/{f}/used"], ms=DAY),
            reactor(f"f/{f}/hourly", "close", [f"f/{f}/bill"], zone="Europe/Oslo", period="hour"),
        ]
    reactors += [
        reactor("revenue", "sum", [f"f/{f}/bill" for f in range(FEEDERS)]),
        reactor("all/hourly", "close", ["revenue"], zone="Europe/Oslo", period="hour"),
    ]
    cluster = Cluster({"sources": sources, "reactors": reactors}, nodes=5)
    frames, start = cluster.follow("*/hourly"), (cluster.now() // HOUR - 1) * HOUR - SLOTS * QUARTER
    price = lambda slot: 10 + slot // 4 * 3
    dial = lambda meter, slot: 50_000 + meter % 977 + slot * (20 + meter % 13) + (slot * meter) % 17
    row = lambda meter, slot, error=0: (
        '{"source":"tx/%d/%d","key":%d,"at_ms":%d,"value":%d}'
        % (meter // METERS, meter % METERS // 5, meter % 5, start + slot * QUARTER, dial(meter, slot) + error)
    )
    later, seq, sent = [[] for _ in range(SLOTS + 8)], 0, 0
    for slot in range(SLOTS + 8):
        rows = later[slot]
        for meter in range(FEEDERS * METERS if slot < SLOTS else 0):
            fate = rng.random()
            if fate > 0.03:
                rows.append(row(meter, slot, 0 if fate > 0.05 else rng.choice([-7, 9, 10**9])))
            if fate < 0.08:
                later[slot + rng.randint(1, 8)].append(row(meter, slot))
        for first in range(0, len(rows), 50_000):
            seq += 1
            cluster.call(
                "POST",
                "/v1/write",
                '{"writer":"gw","seq":%d,"updates":[%s]}' % (seq, ",".join(rows[first : first + 50_000])),
            )
        sent += len(rows)
        if slot % 4 == 2 and slot < SLOTS:
            cluster.write([update("spot", 99, start + slot // 4 * HOUR)])
        if slot % 4 == 1 and 4 < slot < SLOTS + 4:
            cluster.write([update("spot", price(slot - 4), start + (slot // 4 - 1) * HOUR)])
        if slot % 5 == 3:
            cluster.restart(*([slot % 5, 0] if slot != 18 else range(5)))
    for _ in range(20):
        wave = cluster.write([update("spot", price(0), start)])["wave"]
    got, wrong, revenue = cluster.read("f/*"), [], [0] * (SLOTS // 4)
    while frames[-1]["wave"] < wave:
        time.sleep(0.1)
    hourly = lambda name: [
        statements(frames, name).get(start + (hour + 1) * HOUR, {}).get("amount") for hour in range(SLOTS // 4)
    ]
    for f in range(FEEDERS):
        rises = {
            slot: [dial(m, slot + 1) - dial(m, slot) for m in range(f * METERS, (f + 1) * METERS)]
            for slot in range(SLOTS - 1)
        }
        hours = [
            sum(sum(rises.get(slot, [])) * price(slot) for slot in range(4 * hour, 4 * hour + 4))
            for hour in range(SLOTS // 4)
        ]
        used, revenue = sum(map(sum, rises.values())), [a + b for a, b in zip(revenue, hours)]
        expected = {
            "used": used,
            "day": used,
            "n": METERS * SLOTS,
            "bill": sum(hours),
            "peak": max(map(max, rises.values())),
            "hourly": hours,
        }
        got[f"f/{f}/hourly"] = hourly(f"f/{f}/hourly")
        wrong += [
            (f, name, value, got[f"f/{f}/{name}"]) for name, value in expected.items() if value != got[f"f/{f}/{name}"]
        ]
    print(f"{sent} readings, {len(frames)} waves;", *wrong[:5])
    return verdict(
        ("signals that differ", 0, len(wrong)),
        ("revenue by hour", revenue, hourly("all/hourly")),
        ("set aside", [], cluster.call("GET", "/v1/set-aside")["signals"]),
    )


main(scenario)
