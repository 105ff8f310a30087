#!/usr/bin/env python3
"""Like generated.py, but with enough readings to fill tables, make sources forget, and split cells.
It compares a read with model.py after each of four rounds, and the statements at the end. A bill may be unknown once
its sources have forgotten something.

Needs Python 3.9+ with time zones. Usage: SCRIPT PROGRAM [FIRST_SEED [SEEDS]]. Exits 1 on a difference.
"""

import random

from generated import is_same, shown
from lib import *
from model import Model


def run(seed):
    rng, is_tight = random.Random(seed), seed % 2 == 0
    kind = lambda: rng.choice(["int", "int", "float"])
    sources = [
        {
            "name": f"{group}{n}",
            "type": kind(),
            "merge": rng.choice(["last", "sum_by_key"]),
            "remember": rng.choice([40, 300, 1500, 40_000]),
        }
        for group in "mdw"
        for n in range(3)
    ]
    sources += [{"name": f"p{n}", "type": kind(), "starts_empty": n == 2, "remember": 40_000} for n in range(3)] + [
        {"name": "other"}
    ]
    day = {"zone": "Europe/Oslo", "period": rng.choice(["day", "week", {"month_from": 30}])}
    reactors = [
        reactor("tariff", "tariff", zone="Europe/Oslo", price=10, rates=[{"from": "22:00", "to": "06:00", "price": 4}]),
        reactor("mix", "linear", ["p0", "p2", "tariff"], weights=[1, 2, 1]),
    ]
    for n in range(3):
        reactors += [
            reactor(f"r{n}", "register", [f"d{n}"]),
            reactor(f"e{n}", "energy", [f"w{n}"], **[{}, {"interval_ms": QUARTER}][n % 2]),
        ]
    feeds = [f"{group}{n}" for group in "mre" for n in range(3)]
    for name in feeds:
        reactors += [reactor(f"{name}/{it}", it, [name]) for it in ("total", "count", "total_by_key", "peak")]
        reactors += [
            reactor(f"{name}/{it}/recent", it, [name], ms=rng.randint(1, 40) * DAY) for it in ("window", "peak")
        ]
        for price in rng.sample(["p0", "p1", "p2", "mix", "tariff"], 2):
            bill = f"{name}/bill/{price}"
            reactors += [
                reactor(bill, "bill", [price, name]),
                reactor(f"{bill}/so_far", "so_far", [bill], **day),
                reactor(f"{bill}/close", "close", [bill], **day),
            ]
    graph = {"sources": sources, "reactors": reactors}
    padding = [reactor(f"other/{n}", "bill", ["other", "other"]) for n in range(8000 * is_tight)]
    settings = rng.choice([[], ["cell_state_bytes=200000"], ["cell_state_bytes=50000", "blob_bytes=65536"]])
    cluster = Cluster(dict(graph, reactors=reactors + padding), nodes=rng.choice([3, 5]), settings=settings)
    model, frames, wrong, unknown = Model(graph), cluster.follow("*/close"), {}, set()
    slots, keys = 2400, {it["name"]: rng.choice([[0], [0, 3, 9], [8, 9, 2**40, 2**63 + 5]]) for it in sources}
    start, cells = (cluster.now() // QUARTER - slots - 2) * QUARTER, {cluster.status()["cells"]}
    reach = {it["name"]: rng.choice([3, 30, 200, 900] if is_tight else [30, 400, slots]) for it in sources}
    count = kills = 0
    for first in range(0, slots, 4):
        batch = []
        for source in sources[:-1]:
            name = source["name"]
            for key in [0] if name[0] == "p" else keys[name]:
                late = [max(0, first - rng.randint(0, reach[name])) for _ in range(rng.choice([0, 0, 1, 3]))]
                for slot in [it for it in range(first, first + 4) if rng.random() < 0.8] + late:
                    value = (
                        99_000 + 9 * slot + rng.randint(0, 12)
                        if name[0] == "d"
                        else rng.randint(-5, rng.choice([20, 300, 70_000]))
                    )
                    value += rng.choice([0, 0.25]) if source["type"] == "float" else 0
                    batch.append(update(name, value, start + slot * QUARTER, key, rng.choice([None, None, None, 1])))
        rng.shuffle(batch)
        model.now = cluster.write(batch, timeout=5)["time_ms"]
        for it in batch:
            model.take(it)
        model.expire()
        count += len(batch)
        time.sleep(0.01)
        if rng.random() < 0.012:
            cluster.restart(*rng.choice([[rng.randrange(cluster.count)], range(cluster.count)]))
            kills += 1
        if (first + 4) % (slots // 4) == 0:
            read = cluster.call("GET", "/v1/read?signals=m*,d*,w*,p*,r*,e*")
            cells.add(cluster.status()["cells"])
            for name, value in model.step(read["time_ms"], []).items():
                got = read["values"].get(name)
                if isinstance(got, dict) and "fallback_price" in str(got.get("error")) and model.may_be_unknown(name):
                    unknown.add(name)
                elif None not in (value, got) and not is_same(
                    value, got["keys"] if isinstance(got, dict) and "keys" in got else shown(got)
                ):
                    wrong.setdefault(name, f"after slot {first}: expected {value}, got {got}")
    for _ in range(100):
        wave = cluster.write([update("other", 0)])["wave"]
    while not frames or frames[-1]["wave"] < wave:
        time.sleep(0.1)
    for name in [it["name"] for it in reactors if it["kind"] == "close" and it["name"] not in unknown]:
        expected, got = model.periods(name), statements(frames, name)
        for end in {*expected, *got}:
            if end <= model.now and expected[end] != got.get(end, {}).get("amount", 0):
                wrong.setdefault(name, f"period to {end}: expected {expected[end]}, got {got.get(end)}")
    counts = {it["name"]: it["count"] for it in cluster.call("GET", "/v1/set-aside")["signals"]}
    if counts != {name: count for name, count in model.aside.items() if count}:
        wrong["set aside"] = f"expected {dict(model.aside)}, got {counts}"
    print(
        f"seed {seed}: {count} readings, {sum(counts.values())} set aside, {cluster.count} nodes, cells {sorted(cells)}, {kills} kills, "
        f"{len(unknown) // 3} of 18 bills unknown, {len(wrong)} signals differ",
        settings,
    )
    for name in list(wrong)[:5]:
        print("  ", name, wrong[name][:300])
    cluster.close()
    return bool(wrong)


def scenario():
    first, count = ([int(it) for it in sys.argv[2:] if it.isdigit()] + [1, 1])[:2]
    return int(any(run(seed) for seed in range(first, first + count)))


main(scenario)
