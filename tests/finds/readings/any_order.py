#!/usr/bin/env python3
"""Sends wild readings twice: once in order and right, and once shuffled, repeated and first wrong. Everything that
reads them must end alike. It needs no evaluator, so it covers doubted dials, any floats and the ends of 64 bits.

Needs Python 3.9+. Usage: SCRIPT PROGRAM [FIRST_SEED [SEEDS]]. Exits 1 on a difference.
"""

import random

from lib import *

KEYS, INTS = [0, 7, 8, 2**32, 2**63, 2**64 - 1], [2**63 - 1, -(2**63), 2**62, -(2**31), 2**31, 2**32 - 1, 2**53 + 1]


def run(seed):
    rng, sources, reactors, truth = random.Random(seed), [], [], []
    is_float, is_extreme, rollover = rng.random() < 0.5, rng.random() < 0.4, rng.choice([None, 1000, 100_000])
    kind, period = "float" if is_float else "int", rng.choice(["hour", "day"])
    merge, starts_empty = rng.choice(["last", "sum_by_key"]), rng.random() < 0.5
    for side in "ab":
        add = lambda name, kind, inputs, **params: reactors.append(
            reactor(f"{side}/{name}", kind, [f"{side}/{it}" for it in inputs], **params)
        )
        sources += [{"name": f"{side}/m{n}", "type": kind, "merge": merge} for n in range(2)]
        sources += [
            {"name": f"{side}/p{n}", "type": kind, "merge": merge, "starts_empty": starts_empty} for n in range(2)
        ]
        add("price", "linear", ["p0", "p1"], weights=[3, -1], divisor=2)
        add("register", "register", ["m0", "m1"], **({"rollover": rollover} if rollover else {}))
        add("energy", "energy", ["m0", "m1"], gap_ms=HOUR // 2)
        add("twice", "energy", ["register"])
        for name in ("m0", "register", "energy", "twice"):
            for it in ("total", "count", "peak", "total_by_key"):
                add(f"{name}/{it}", it, [name])
            for it in ("window", "peak"):
                add(f"{name}/{it}/day", it, [name], ms=DAY)
            add(f"{name}/bill", "bill", ["price", name])
            add(f"{name}/bill0", "bill", ["p0", name])
            add(f"{name}/sum", "sum", [f"{name}/bill0", f"{name}/total"])
            for it in ("total", "bill", "bill0", "sum"):
                add(f"{name}/{it}/close", "close", [f"{name}/{it}"], zone="Europe/Oslo", period=period)
                add(f"{name}/{it}/so_far", "so_far", [f"{name}/{it}"], zone="Europe/Oslo", period="year")
    cluster = Cluster({"sources": sources, "reactors": reactors})
    frames, start = cluster.follow("*/close"), cluster.now() - 2 * DAY

    def wild(near):
        value = rng.choice(
            [near] * 6 + [0, 65_535, near - 3, near + 5000, rng.randrange(100), rng.choice(INTS) if is_extreme else 1]
        )
        return value + rng.random() * rng.choice([0, 1]) if is_float else value

    for name in ("m0", "m1", "p0", "p1"):
        for key in rng.sample(KEYS, 2):
            dial = rng.choice([0, 900, 99_000])
            for slot in sorted(rng.sample(range(190), 25)):
                dial = (
                    (dial + rng.choice([0, 1, 5, 40, 700])) % (rollover or 10**9)
                    if name[0] == "m"
                    else rng.randrange(20)
                )
                truth.append((start + slot * QUARTER + 7 * MINUTE, name, key, wild(dial)))
    cluster.write([update(f"a/{name}", value, at_ms, key) for at_ms, name, key, value in sorted(truth)])
    sent = [
        update(f"b/{name}", it, at_ms, key, revision)
        for at_ms, name, key, value in truth
        for it, revision in [(value, 2**64 - 1)] * rng.randint(1, 2)
        + [(wild(abs(int(value)) % 10**6), rng.randrange(3))] * rng.randint(0, 1)
    ]
    rng.shuffle(sent)
    while sent:
        size = rng.choice([1, 1, 3, 20])
        cluster.write(sent[:size])
        del sent[:size]
        if rng.random() < 0.01:
            cluster.restart(0, 1, 2)
    for _ in range(70):
        wave = cluster.write([update("a/m0", truth[0][3], truth[0][0], truth[0][2])])["wave"]
    values, wrong = cluster.read(), {}
    while frames[-1]["wave"] < wave:
        time.sleep(0.05)

    def outcome(name):
        value = values[name]
        if name.endswith("/close"):
            return {end: it["amount"] for end, it in statements(frames, name).items() if it["amount"]}
        if isinstance(value, dict):
            return (
                {key: "error" if isinstance(it, dict) else it for key, it in value["keys"].items() if it}
                if "error" not in value
                else "error"
            )
        return value

    for name in [name[2:] for name in values if name.startswith("a/")]:
        # A statement that does not fit shows an error, which does not tell its period.
        has_overflowed = any(
            "overflow" in str(frame["values"].get(side + name)) for frame in frames for side in ("a/", "b/")
        )
        one, other = outcome("a/" + name), outcome("b/" + name)
        if one != other and not has_overflowed:
            if isinstance(one, dict) and isinstance(other, dict):
                one, other = [
                    {key: it for key, it in own.items() if others.get(key) != it}
                    for own, others in ((one, other), (other, one))
                ]
            wrong[name] = f"in order {one}, shuffled {other}"
    print(
        f"seed {seed}: {kind}, {merge}, {len(values) // 2} signals, {len(wrong)} differ",
        *["extreme"] * is_extreme,
        *["starts_empty"] * starts_empty,
    )
    for name in sorted(wrong, key=len)[:4]:
        print("  ", name, wrong[name][:260])
    cluster.close()
    return bool(wrong)


def scenario():
    first, count = ([int(it) for it in sys.argv[2:] if it.isdigit()] + [1, 1])[:2]
    return int(any(run(seed) for seed in range(first, first + count)))


main(scenario)
