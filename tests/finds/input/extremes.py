"""Load script: random graphs of standard kinds with extreme params, and writes of extreme values, keys and times.

Needs Python 3. Arguments: the program, the first seed, the number of seeds. It fails if a node ends, panics or passes
its cap on memory, if a reactor is stuck, if a read or a past read fails, or if a restart changes a past wave.
"""

import random

from lib import *

I, U, F = 2**63 - 1, 2**64 - 1, 1.7976931348623157e308
INTS = [0, 1, -1, 2, 1000, I, -I - 1, I - 1, -I, 2**31, -(2**31), 2**53 + 1, 2**62]
FLOATS = [0.0, -0.0, 0.5, F, -F, 5e-324, -5e-324, 1e300, 1e-300, 1e19, 3.0, F / 2]
MS = [0, 1, 2, 250, 1000, 86400000, 2**32, 2**63 - 1, 2**63, U - 1, U]
ZONES = [
    "Europe/Oslo",
    "UTC",
    "Pacific/Apia",
    "Australia/Lord_Howe",
    "Asia/Kathmandu",
    "America/Sao_Paulo",
    "Antarctica/Troll",
]
PERIODS = ["quarter_hour", "half_hour", "hour", "day", "week", "month", "year", {"month_from": 31}]


def reactor(r, name, signals):
    number = lambda: r.choice(INTS if r.random() < 0.7 else FLOATS)
    some = lambda least=1: [r.choice(signals) for _ in range(r.randint(least, 3))]
    ms, calendar = r.choice(MS), {"zone": r.choice(ZONES), "period": r.choice(PERIODS)}
    inputs = some(0 if r.random() < 0.05 else 1)
    kind, inputs, params = r.choice(
        [
            (
                r.choice(
                    ["sum", "sum", "min", "max", "sum_known", "count_known", "total", "total", "total_by_key", "count"]
                ),
                inputs,
                None,
            ),
            ("linear", inputs, {"weights": [number() for _ in inputs], "offset": number(), "divisor": number()}),
            (
                "threshold",
                inputs[:1],
                {"on_above": number(), "off_below": number(), "on_delay_ms": ms, "off_delay_ms": r.choice(MS)},
            ),
            ("window", inputs, r.choice([{"ms": ms}, {"ms": ms, "step_ms": r.choice(MS)}])),
            ("peak", inputs, {"ms": ms, "empty": number()}),
            (r.choice(["fresh", "fresh_sum", "fresh_keys", "stale_keys"]), inputs, {"ms": ms}),
            ("register", inputs, r.choice([None, {"rollover": r.choice(INTS)}])),
            ("energy", inputs, r.choice([None, {"interval_ms": ms}, {"gap_ms": ms}])),
            ("bill", some(2), r.choice([None, {"fallback_price": number()}])),
            (
                "tariff",
                [],
                {
                    "zone": calendar["zone"],
                    "price": number(),
                    "rates": [{"price": number(), "from": "24:00", "to": "00:00"}],
                },
            ),
            (r.choice(["so_far", "close"]), inputs[:1], calendar),
            (r.choice(["so_far", "close"]), signals[-1:], calendar),
            ("digest", inputs, {"rounds": r.choice([0, 1, 1000])}),
        ]
    )
    return {"name": name, "kind": kind, "inputs": inputs, **({"params": params} if params else {})}


def run(seed):
    r, sources = random.Random(seed), []
    for i in range(8):
        kind = r.choice(["int", "int", "float"])
        sources.append(
            {
                "name": f"s{i}",
                "type": kind,
                "merge": r.choice(["last", "sum", "sum_by_key"]),
                "initial": r.choice(INTS if kind == "int" else FLOATS),
                **r.choice(
                    [{}, {}, {"remember": r.choice([1, 2, 2**32 - 1])}, {"ahead_ms": r.choice([1, 7258118400000])}]
                ),
            }
        )
    with Cluster({"sources": sources}, cap_mb=1200) as c:
        signals, reactors, seq = [s["name"] for s in sources], [], 0
        for i in range(90):
            new = reactor(r, f"r{i}", signals)
            code, body = c.call("/v1/graph", {"edit": {"reactors": reactors + [new]}, "dry_run": True})
            if code == 200:
                reactors.append(new)
                signals += [new["name"]] * (new["kind"] not in ("close", "stale_keys", "total_by_key"))
            elif code != 400:
                return f"a dry run got {code} {body} for {new}"
        for part in (reactors[: len(reactors) // 2], reactors):
            if (answer := c.call("/v1/graph", {"edit": {"reactors": part}}, timeout=20))[0] != 200:
                return f"the edit got {answer}"
            for _ in range(25):
                now, updates = int(time.time() * 1000), []
                for _ in range(r.randint(1, 12)):
                    source = r.choice(sources)
                    update = {
                        "source": source["name"],
                        "key": r.choice([0, 0, 0, 7, 8, 2**32, U - 1, U]),
                        "value": r.choice(INTS if source["type"] == "int" else FLOATS),
                    }
                    if r.random() < 0.7:
                        update["at_ms"] = r.choice(
                            [
                                946684800000,
                                946684800001,
                                7258118400000,
                                now,
                                now - 1,
                                now + 59_999,
                                now + 61_000,
                                now // 10_000 * 10_000,
                                now - r.randrange(10**11),
                            ]
                        )
                        update["revision"] = r.choice([0, 0, 1, U])
                    updates.append(update)
                seq += 1
                if (answer := c.write("w", seq, updates, node=seq % 3))[0] != 200:
                    return f"a write got {answer}"
                if (last := c.call("/v1/read?signals=*", node=seq % 3))[0] != 200:
                    return f"a read got {last}, dead {c.dead()}, capped {c.capped}, after {updates}"
        for path in ["/v1/set-aside", "/v1/alarms", "/metrics", "/v1/backup", "/v1/graph"] + [
            f"/v1/explain?signal={r.choice(reactors)['name']}" for _ in range(8)
        ]:
            if (answer := c.call(path))[0] != 200:
                return f"{path} got {answer}"
        for i in range(c.n):
            c.kill(i)
        for i in range(c.n):
            c.start(i)
        if not c.wait_ready(20):
            return f"no restart: {c.log(0)[-600:]}"
        again = c.call(f"/v1/read?signals=*&wave={last[1]['wave']}")
        if again[0] != 200 or again[1]["values"] != last[1]["values"]:
            return f"a past wave changed: {again if again[0] != 200 else [(k, v, last[1]['values'][k]) for k, v in again[1]['values'].items() if v != last[1]['values'][k]]}"
        if c.call("/v1/read?signals=*")[0] != 200:
            return "no read after the restart"
        odd = [
            line
            for i in range(c.n)
            for line in c.log(i).splitlines()
            if any(word in line for word in ("panic", "stuck", "quarantin", "ERROR"))
        ]
        odd += [v for v in last[1]["values"].values() if "panic" in str(v)]
        return odd[:3]


failed = 0
for seed in range(int(sys.argv[2]), int(sys.argv[2]) + int(sys.argv[3])):
    problem = run(seed)
    failed += bool(problem)
    print(seed, str(problem)[:1500] if problem else "held")
sys.exit(int(failed > 0))
