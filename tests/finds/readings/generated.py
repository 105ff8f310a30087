#!/usr/bin/env python3
"""Draws a graph and unruly readings, writes them to three nodes that are killed and restarted, and compares every
wave's frame, some past reads, the statements and the counts of set-aside readings with model.py.

Needs Python 3.9+ with time zones, and faketime. Usage: SCRIPT PROGRAM [FIRST_SEED [SEEDS]]. Exits 1 on a difference.
KEEP=FOLDER saves a run that differs.
"""

import random
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from lib import *
from model import ERROR, Model, period

MOMENTS = [
    ("Europe/Oslo", "2027-03-28T02:00+01:00"),
    ("Europe/Oslo", "2027-10-31T02:00+01:00"),
    ("Europe/Oslo", "2027-11-01T00:00+01:00"),
    ("America/Santiago", "2027-09-05T00:00-04:00"),
    ("America/Havana", "2027-11-07T00:00-05:00"),
    ("Asia/Kathmandu", "2028-01-01T00:00+05:45"),
    ("America/New_York", "2028-02-29T00:00-05:00"),
    ("Atlantic/Azores", "2027-03-28T00:00-01:00"),
    ("Australia/Lord_Howe", "2027-10-03T02:00+10:30"),
    ("Australia/Lord_Howe", "2027-04-04T02:00+11:00"),
    ("Pacific/Chatham", "2027-04-04T03:00+12:45"),
]
PERIODS = ["quarter_hour", "half_hour", "hour", "day", "week", "month", "year", {"month_from": 31}, {"month_from": 28}]


def draw_graph(rng, zone):
    sources, reactors, groups = [], [], defaultdict(list)

    def source(group, **fields):
        name = f"{group}{len(groups[group])}"
        fields = {k: v for k, v in fields.items() if v is not None}
        sources.append(
            dict(name=name, type=rng.choice(["int", "int", "float"]), initial=rng.choice([0, 0, 7]), **fields)
        )
        groups[group].append(name)

    def add(group, kind, inputs=(), **params):
        name = f"{kind}{len(reactors)}"
        reactors.append(reactor(name, kind, inputs, **{k: v for k, v in params.items() if v is not None}))
        groups[group].append(name)

    def some(*names, most=3):
        pool = [it for name in names for it in groups[name]]
        return [rng.choice(pool) for _ in range(rng.randint(1, most))]

    maybe = lambda *values: rng.choice([None, *values])
    for _ in range(4):
        source(
            "m",
            merge=rng.choice(["last", "sum_by_key"]),
            remember=maybe(None, 3, 20),
            starts_empty=maybe(None, True),
            ahead_ms=maybe(None, HOUR),
        )
    for _ in range(2):
        source("e", merge="sum", starts_empty=maybe(None, True), ahead_ms=maybe(HOUR))
        source("d", merge=rng.choice(["last", "sum_by_key"]), remember=maybe(4, 12))
        source("w", merge="sum_by_key", remember=maybe(4, 12))
    for _ in range(3):
        source(
            "p", merge=rng.choice(["last", "last", "sum_by_key"]), starts_empty=maybe(None, True), ahead_ms=maybe(DAY)
        )
    hour = lambda: f"{rng.choice([0, 1, 2, 3, 22, 23]):02}:{rng.choice([0, 0, 30]):02}"
    for _ in range(2):
        rates = [
            {
                "price": rng.randint(1, 9),
                "from": hour(),
                "to": hour(),
                **rng.choice([{}, {"days": ["sun", "tue"]}, {"months": [2, 3, 11]}]),
            }
            for _ in range(3)
        ]
        add("price", "tariff", zone=zone, price=10, rates=rates)
    for _ in range(4):
        kind, inputs = rng.choice(["linear", "linear", "max", "min", "sum", "sum_known"]), some("p", "price", most=2)
        linear = (
            {"weights": [rng.choice([1, 2, -1]) for _ in inputs], "divisor": rng.choice([1, 2])}
            if kind == "linear"
            else {}
        )
        add("price", kind, inputs, **linear)
    add("slow", "count", some("p"))
    add("slow", "window", some("p", "e"), ms=2000)
    add("slow", "linear", ["e0", "p1"], weights=[1, 3])
    add("slow", "sum", [groups["slow"][0], groups["p"][0]])
    for _ in range(2):
        add("inc", "register", some("d", most=2), rollover=rng.choice([None, 100_000]))
        add("inc", "energy", some("w", most=2), **rng.choice([{}, {"gap_ms": 2 * QUARTER}, {"interval_ms": QUARTER}]))
        add("level", rng.choice(["sum", "max", "sum_known"]), some("m", "e"))
    for _ in range(8):
        add("sum", "bill", some("p", "price", "slow", most=1) + some("m", "e", "inc", "inc", "p", "level"))
    for _ in range(3):
        add("sum", "total", some("m", "e", "inc", "level"))
        add("other", "total_by_key", some("m", "e", "inc"))
        add("other", "count", some("m", "e", "inc"))
    for _ in range(4):
        span = rng.choice([700, 3000, HOUR, DAY])
        add("level", "window", some("m", "e", "inc", "level"), ms=span, step_ms=maybe(span // 4, span // 7))
        add("level", "peak", some("m", "e", "inc", "level"), ms=maybe(900, 4000, HOUR), empty=maybe(-5))
        add("sum", "sum", some("sum", "inc"))
    for _ in range(4):
        limits = rng.choice(
            [
                {"on_above": 60, "off_below": 40},
                {"on_below": 30, "off_above": 50},
                {"on_below": 10, "off_above": 20, "on_above": 90, "off_below": 70},
            ]
        )
        add(
            "other",
            "threshold",
            some("level", "m", most=1),
            on_delay_ms=maybe(100, 900),
            off_delay_ms=maybe(300),
            **limits,
        )
    for _ in range(10):
        add(
            "other",
            rng.choice(["so_far", "close"]),
            some("sum", "sum", "inc", "e", most=1),
            zone=zone,
            period=rng.choice(PERIODS),
        )
    for kind in ["fresh", "fresh_sum", "fresh_keys", "stale_keys"]:
        add("other", kind, some("w", "d"), ms=rng.choice([HOUR, 3 * HOUR]))
    return {"sources": sources, "reactors": reactors}, groups


def draw_batch(rng, groups, floats, now, moment, sent):
    batch = []
    for _ in range(rng.choice([1, 1, 2, 5])):
        group = rng.choice("mmmeddwwp")
        name, key = rng.choice(groups[group]), rng.choice([0, 0, 1, 9, 2**40])
        slot = rng.choice([rng.randint(-12, -1), rng.randint(-120, -1)])
        at = rng.choice(
            [moment + slot * QUARTER] * 4
            + [
                None,
                None,
                now - rng.randint(0, 4000),
                now + rng.randint(0, 4000),
                moment,
                now + 61_000 + rng.randint(0, 2000),
                moment + 2 * QUARTER,
            ]
        )
        value = rng.randint(-10, 100) if group != "p" else rng.randint(-2, 20)
        if group in "dw":
            at = moment + slot * QUARTER
        if group == "d":
            value = rng.choice([99_000 + (slot + 120) * 9 + rng.randint(0, 12)] * 9 + [98_990])
        if sent and rng.random() < 0.3:
            old = rng.choice(sent[-40:])
            name, key, at = old["source"], old.get("key", 0), old.get("at_ms")
            value = old["value"] + rng.choice([0, 1, -3])
        elif name in floats:
            value += rng.choice([0, 0.25, 0.5])
        batch.append(update(name, value, at, key, rng.choice([None, None, 1, 2]) if at else None))
    sent += batch
    return batch


def shown(value):
    if isinstance(value, dict):
        return ERROR if value.get("error") else value.get("count", value)
    return value


def is_same(expected, got):
    if isinstance(expected, dict) and isinstance(got, dict):
        return all(expected.get(int(key), 0) == got.get(str(key), 0) for key in {*expected, *got})
    return expected == got


def run(seed):
    rng = random.Random(seed)
    zone, moment = rng.choice(MOMENTS)
    moment, has_outages, seconds = ms(moment), seed % 3 > 0, 70 if seed % 10 == 0 else 14
    graph, groups = draw_graph(rng, zone)
    floats = {it["name"] for it in graph["sources"] if it["type"] == "float"}
    cluster = Cluster(
        graph,
        clock=moment - 6000,
        settings=rng.choice([[], ["large_state_bytes=64", "history_memory_bytes=4096"]])
        + rng.choice([[], ["ingest_shards=2"]])
        + rng.choice([[], ["fixed_tick_us=40000"]]),
    )
    frames, batches, sent, end, kills = cluster.follow(), defaultdict(dict), [], time.time() + seconds, 0
    while time.time() < end:
        drawn = [draw_batch(rng, groups, floats, cluster.now(), moment, sent) for _ in range(rng.choice([1, 1, 3]))]
        with ThreadPoolExecutor(3) as pool:
            for batch, receipt in zip(
                drawn, pool.map(lambda n: cluster.write(drawn[n], f"w{n}", timeout=3), range(len(drawn)))
            ):
                batches[receipt["wave"]][receipt["index"]] = batch
        time.sleep(rng.random() * seconds / 90)
        if has_outages and rng.random() < 0.025:
            nodes = rng.choice([[rng.randrange(3)], [0, 1, 2]])
            cluster.offset_s += rng.choice([0, 58, 900, 7000]) * (len(nodes) == 3 and seed % 3 == 1)
            cluster.restart(*nodes)
            kills += 1
    closes = [it["name"] for it in graph["reactors"] if it["kind"] == "close"]
    for _ in range(200):
        last = [cluster.write([update("e0", 0)]) for _ in range(3)]
        for receipt in last:
            batches[receipt["wave"]][receipt["index"]] = [update("e0", 0)]
        while not frames or frames[-1]["wave"] < last[-1]["wave"]:
            time.sleep(0.01)
        if not any(name in frame["values"] for frame in frames[-3:] for name in closes):
            break
    frames = frames[:]
    past = {wave: cluster.read(query=f"&wave={wave}") for wave in rng.sample(range(1, len(frames)), 8)}
    aside, cells = cluster.call("GET", "/v1/set-aside?signals=*"), cluster.status()["cells"]
    cluster.close()

    model, wrong = Model(graph), {}
    seen = {name: {} if isinstance(value, dict) else value for name, value in model.value.items()}
    keys, unknown = defaultdict(dict), set()
    for wave, frame in enumerate(frames, 1):
        assert frame["wave"] == wave and "clock_ms" not in frame, frame
        expected = model.step(frame["time_ms"], [u for _, batch in sorted(batches[wave].items()) for u in batch])
        for name, value in frame["values"].items():
            if isinstance(value, dict) and "changed" in value:
                keys[name].update(value["changed"])
                value = keys[name]
            unknown.discard(name)
            if "fallback_price" in str(value) and model.may_be_unknown(name):
                unknown.add(name)
            seen[name] = value if value is keys.get(name) else shown(value)
        for name, value in expected.items():
            if value is not None and name not in unknown and not is_same(value, seen[name]):
                wrong.setdefault(name, f"wave {wave}: expected {value}, got {seen[name]}")
            read = past.get(wave, {}).get(name)
            if read is not None and value is not None:
                read = (
                    read["keys"] if isinstance(read, dict) and "keys" in read and not read.get("error") else shown(read)
                )
                if read != seen[name]:
                    wrong.setdefault(name, f"a read of wave {wave} has {read}, and its frame {seen[name]}")
    for name in {*closes} - unknown:
        if model.spoiled & model.upstream([name]):
            if seen[name] != ERROR:
                wrong.setdefault(name, f"it shows {seen[name]}, though its input has no right value")
            continue
        expected, got = model.periods(name), statements(frames, name)
        for end in {*expected, *got}:
            if end <= model.now and expected[end] != got.get(end, {}).get("amount", 0):
                wrong.setdefault(name, f"period to {end}: expected {expected[end]}, got {got.get(end)}")
            if end in got and got[end]["start_ms"] not in (
                period(model.reactors[name]["params"], end - 1)[0],
                frames[0]["time_ms"],
            ):
                wrong.setdefault(name, f"wrong bounds: {got[end]}")
    counts = {it["name"]: it["count"] for it in aside["signals"]}
    if counts != {name: count for name, count in model.aside.items() if count}:
        wrong["set aside"] = f"expected {dict(model.aside)}, got {counts}"
    print(
        f"seed {seed}: {len(frames)} waves, {len(sent)} updates, {cells} cells, {kills} kills, "
        f"{len(model.spoiled)} wirings without a value, {len(unknown)} signals unknown, {len(wrong)} differ"
    )
    for name in [it for it in [*model.value, "set aside"] if it in wrong][:4]:
        print("  ", model.reactors.get(name, name), "float" if model.is_float.get(name) else "int", wrong[name])
    if wrong and os.environ.get("KEEP"):
        json.dump(
            {"graph": graph, "frames": frames, "batches": batches}, open(f"{os.environ['KEEP']}/seed{seed}.json", "w")
        )
    return bool(wrong)


def scenario():
    first, count = ([int(it) for it in sys.argv[2:] if it.isdigit()] + [1, 1])[:2]
    return int(any(run(seed) for seed in range(first, first + count)))


if __name__ == "__main__":
    main(scenario)
