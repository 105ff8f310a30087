"""All standard kinds, forgetful sources and bills, and random edits under load.py's faults. Live frames, replays and
past reads must agree. It imports lib.py, load.py and check.py of tests/finds/record."""

import asyncio
import collections
import fnmatch
import functools
import os
import random
import time

import check
import load
from lib import run

rnd = random


def src(n):
    return {
        "name": n,
        "merge": ["last", "sum_by_key", "sum"][int(n[1:]) % 3],
        "type": "float" if int(n[1:]) >= 6 else "int",
        "initial": 0,
        **({} if int(n[1:]) % 3 == 2 else rnd.choice([{}, {"remember": rnd.choice((2, 20))}, {"ahead_ms": 200000}])),
    }


SRC = [f"s{i}" for i in range(9)]
KINDS = [
    "sum",
    "sum",
    "min",
    "linear",
    "threshold",
    "total",
    "total_by_key",
    "count",
    "window",
    "peak",
    "fresh",
    "fresh_sum",
    "fresh_keys",
    "stale_keys",
    "register",
    "energy",
    "bill",
    "bill",
    "bill",
    "bill",
    "so_far",
    "close",
    "tariff",
    "sum_known",
]
G = {}


def reactor(i, kind):
    pool = SRC + [
        f"r{j}" for j in range(i) if f"r{j}" in G and G[f"r{j}"]["kind"] not in ("close", "stale_keys", "total_by_key")
    ]
    n = (
        1
        if kind in ("threshold", "so_far", "close")
        else 0
        if kind == "tariff"
        else rnd.randint(2, 3)
        if kind == "bill"
        else rnd.randint(1, 3)
    )
    if kind in ("total_by_key", "register", "fresh_sum", "stale_keys", "fresh_keys"):
        pool = SRC
    ms = rnd.choice((300, 3000, 100000))
    cal = {"zone": "UTC", "period": rnd.choice(("quarter_hour", "hour"))}
    params = {
        "linear": {"weights": [rnd.randint(-2, 2) for _ in range(n)]},
        "threshold": {"on_above": 10 ** rnd.randint(2, 3), "off_below": 50, "on_delay_ms": rnd.choice((0, 300))},
        "window": {"ms": ms, **rnd.choice(({}, {"step_ms": 100}))},
        "energy": rnd.choice(({"interval_ms": 1000}, {"gap_ms": ms})),
        "bill": rnd.choice(({}, {"fallback_price": 7})),
        "register": rnd.choice(({}, {"rollover": 1000})),
        "so_far": cal,
        "close": cal,
        "tariff": {"zone": "UTC", "price": rnd.randint(1, 9), "rates": [{"from": "03:00", "to": "05:00", "price": 3}]},
        **{k: {"ms": ms} for k in ("peak", "fresh", "fresh_sum", "fresh_keys", "stale_keys")},
    }.get(kind)
    return {"name": f"r{i}", "kind": kind, "inputs": rnd.sample(pool, n), **({"params": params} if params else {})}


N = 70
for i in range(N):
    G[f"r{i}"] = reactor(i, rnd.choice([k for k in KINDS if k != "threshold"]))
check.GRAPH = {
    "sources": [src(n) for n in SRC] + [{"name": "idle"}],
    "reactors": list(G.values())
    + [{"name": f"x{n}", "kind": "count", "inputs": ["idle"]} for n in range(int(os.environ.get("BALLAST", 8000)))],
}
check.PATTERNS = ["r*,s*", "r1*,s0", "r6*", "r*,s*"] + [f"r{i}" for i in range(N)]


class Run(load.Run):
    def updates(self, many=False):
        out, t = [], int(time.time() * 1000)
        for _ in range(rnd.randint(1, 30)):
            s = rnd.choice(SRC)
            u = {"source": s, "value": rnd.randint(0, 999) + (0.1 if s >= "s6" else 0), "key": rnd.randrange(3)}
            if int(s[1]) % 3 != 1 and rnd.random() < 0.7:
                del u["key"]
            if rnd.random() < (0.8 if s not in ("s3", "s8") else 0.001):
                u["at_ms"] = (
                    (
                        t
                        + rnd.choice(
                            (
                                0,
                                0,
                                0,
                                -rnd.randrange(3000),
                                -rnd.randrange(3000),
                                rnd.randrange(2000),
                                -rnd.randrange(9000000) if rnd.random() < 0.1 else 0,
                                rnd.randrange(55000, 65000) if rnd.random() < 0.01 else 0,
                            )
                        )
                    )
                    // 20
                    * 20
                )
            out.append(u)
        return out

    async def editor(self):
        self.record["edits"] = []
        while not self.stop:
            i = rnd.randrange(N)
            old = G[f"r{i}"]
            new = reactor(i, old["kind"] if rnd.random() < 0.8 else rnd.choice(KINDS))
            if new["kind"] == old["kind"] != "linear" and rnd.random() < 0.5:
                new["inputs"] = old["inputs"]
            edit = {"sources": [src(rnd.choice(SRC))]} if rnd.random() < 0.15 else {"reactors": [new]}
            code, body = await self.any().ask("/v1/graph", {"edit": edit, "drop_state": ["*"]}, 8)
            self.record["edits"].append((edit, code, body))
            if code == 200 and "reactors" in edit:
                G[f"r{i}"] = new
            await asyncio.sleep(rnd.random() * 0.8)

    async def watchdog(self):
        self.tasks += [asyncio.create_task(it) for it in (self.editor(), self.reader(True), self.reader(True))]
        await super().watchdog()


def judge(rec):
    bad, seen = collections.Counter(), set()
    rec["graph"] = {**check.GRAPH, "reactors": check.GRAPH["reactors"][:N]}

    def fail(kind, n, *text):
        bad[kind] += 1
        if (kind, n) not in seen and len(seen) < 12:
            seen.add((kind, n))
            print("BAD", kind, n, G.get(n), str(text)[:500])

    for n in rec["notes"]:
        fail("note", n)
    at = {b.get("wave"): e for e, c, b in rec["edits"] if c == 200}
    F, state, vals = {}, {}, {}
    for s in rec["streams"]:
        if s["label"] == "whole":
            F.update({f["wave"]: f for _, f in s["frames"]})

    def fold(old, x):
        if isinstance(x, dict) and "changed" in x:
            x = {
                **(old if isinstance(old, dict) else {}),
                **{k: v for k, v in x.items() if k != "changed"},
                "keys": {k: v for k, v in {**old.get("keys", {}), **x["changed"]}.items() if v is not None},
            }
            if x.get("error", 1) is None:
                del x["error"]
        elif isinstance(x, dict) and set(x) == {"error"} and isinstance(old, dict) and "keys" in old:
            x = {**old, **x}
        return x

    for w in sorted(F):
        vals[w] = state = {**state, **{n: fold(state.get(n), x) for n, x in F[w]["values"].items()}}
    hit = functools.cache(lambda n, p: any(fnmatch.fnmatchcase(n, q) for q in p.split(",")))
    count = 0
    for who, p, f in sorted(
        [(s["label"], s["signals"], f) for s in rec["streams"] for _, f in s["frames"]]
        + [(f"read {r[2]}", r[1], r[6]) for r in rec["reads"] if r[5] == 200],
        key=lambda it: it[2]["wave"],
    ):
        w = f["wave"]
        if w not in F or F[w].get("snapshot"):
            continue
        count += 1
        want = {n: x for n, x in (vals[w] if f.get("snapshot") else F[w]["values"]).items() if hit(n, p)}
        if want != f["values"]:
            for n in sorted({*want, *f["values"]}):
                if want.get(n) != f["values"].get(n):
                    fail("differs", n, who, p, w, "live", want.get(n), "other", f["values"].get(n), at.get(w))
    for s in rec["streams"]:
        if s.get("end") and s["end"][1] not in (0, 400, 503) and s["end"][2].get("error") != "unavailable":
            fail("ended", s["label"], s["end"])
    errs = collections.Counter(
        str(x["error"]).split(": ")[-1][:25] for x in state.values() if isinstance(x, dict) and "error" in x
    )
    print(
        len(F),
        "waves",
        len(at),
        "edits of",
        len(rec["edits"]),
        len(rec["faults"]),
        "faults",
        count,
        "compared; errors",
        dict(errs),
        "bad",
        dict(bad),
    )
    return bad


async def sink(self, label, signals, *a, plain=load.Run.sink, **k):
    await plain(self, label, "s0" if signals == "all" else signals, *a, **k)


Run.sink, load.Run, check.judge = sink, Run, judge
run(load.main)
