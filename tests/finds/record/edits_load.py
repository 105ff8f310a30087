"""Dated readings, corrections, graph edits and fallback_price under load.py's faults, judged by a model of its own.
edits_load.py PROGRAM [load.py's options]. It imports lib.py, load.py and check.py of tests/finds/record."""

import asyncio
import bisect
import collections
import copy
import fnmatch
import functools
import itertools
import os
import random
import sys
import time

import check
import lib
import load
from lib import now, run

BASE = int(time.time()) * 1000 - 86_400_000
EXPIRES = "--expires" in sys.argv
M = [f"m{i}" for i in range(4)]


def R(kind, inputs, **params):
    return {"kind": kind, "inputs": list(inputs), **({"params": params} if params else {})}


S0 = {
    "s0": "sum",
    "s1": "sum",
    "p": "last",
    "m0": "last",
    "m1": "last",
    "m2": "sum_by_key",
    "m3": "sum_by_key",
    "t/0": "sum",
}
R0 = {"ver": R("linear", ["s0"], weights=[0], offset=0), "cnt": R("count", M), "g/0": R("linear", ["s0"], weights=[2])}
for i, m in enumerate(M):
    R0[f"tot{i}"], R0[f"bill{i}"] = R("total", [m]), R("bill", ["p", m])
R0["bills"] = R("sum", [f"bill{i}" for i in range(4)])
for i in range(5):
    R0[f"f/{i}"] = R("sum", ["s1", M[i % 4]])
R0["all"] = R("sum", [f"f/{i}" for i in range(5)])
for n in range(900):
    R0[f"x{n}"] = R(
        "digest",
        [(["s0", "s1"] + M)[n % 6]] if n < 300 else [f"x{n - 300}", f"x{(n * 7) % 300 + (n // 300 - 1) * 300}"],
        rounds=40,
    )
for n in range(8):
    R0[f"z{n}"] = R("linear", [f"x{n * 111}"], weights=[0])
check.GRAPH = {
    "sources": [{"name": n, "merge": m} for n, m in S0.items()],
    "reactors": [{"name": n, **r} for n, r in R0.items()],
}
check.PATTERNS = ["ver,s*,p,m*,t*,cnt,g/*,b*,f/*,all", "ver,all,b*,g/*", "g/*,t/*", "t*,f/*,cnt,bills,g/*,x899,x450"]
V, EDITS = [(S0, R0)], []


def next_edit():
    S, G = dict(V[-1][0]), {n: r if n[0] in "xy" else copy.deepcopy(r) for n, r in V[-1][1].items()}
    v, rnd = len(V), random
    G["ver"]["params"]["offset"] = v
    for _ in range(rnd.randint(1, 3)):
        d = rnd.randrange(8)
        if d == 0 and f"t/{(k := rnd.randint(1, 3))}" not in V[-1][0]:
            S[f"t/{k}"] = "sum"
        elif d == 1:
            t = f"t/{rnd.randint(1, 3)}"
            if t in V[-1][0] and t in S and not any(t in r["inputs"] for r in G.values()):
                del S[t]
        elif d == 2:
            G[f"f/{rnd.randrange(5)}"]["inputs"] = rnd.sample(
                [*S, "bills", "tot0", "tot3", "cnt", "z7", "z3"], rnd.randint(1, 3)
            )
        elif d == 3:
            g = f"g/{rnd.randint(1, 4)}"
            if g in G:
                del G[g]
            elif g not in V[-1][1]:
                G[g] = rnd.choice([R("total", ["s0"]), R("linear", ["all", "bills"], weights=[v, -1])])
        elif d == 4:
            r = G[rnd.choice([f"{k}{i}" for k in ("tot", "bill") for i in range(4)])]
            r["inputs"] = [i for i in r["inputs"] if i[0] != "z"] + rnd.choice([[], [f"z{rnd.randrange(8)}"]])
        elif d == 5:
            r = G[f"bill{rnd.randrange(4)}"]
            if not r.pop("params", None):
                r["params"] = {"fallback_price": 77777}
        elif d == 6 and rnd.random() < 0.4:
            had = "y0" in G
            for n in range(450):
                if had:
                    del G[f"y{n}"]
                else:
                    G[f"y{n}"] = R("digest", [f"x{n * 2}"], rounds=40)
    oS, oG = V[-1]
    edit = {
        "sources": [{"name": n, "merge": m} for n, m in S.items() if n not in oS],
        "reactors": [{"name": n, **r} for n, r in G.items() if oG.get(n) != r],
        "remove": [n for n in [*oS, *oG] if n not in S and n not in G],
    }
    V.append((S, G))
    return edit


class Run(load.Run):
    def updates(self, many=False):
        out = []
        for _ in range(random.randint(2000, 5000) if many else random.randint(1, 5)):
            s = random.choice(
                ["s0", "s1"] if many else ["s0", "s1", "p", *M, *M, random.choice([t for t in V[-1][0] if t[0] == "t"])]
            )
            u = {"source": s, "value": random.randint(-999, 999)}
            if s[0] in "mp":
                u.update(
                    at_ms=BASE + random.randrange(60) * 60000,
                    revision=random.randrange(2) + int(now() - self.began) // 5,
                )
                if s in ("m2", "m3"):
                    u["key"] = random.randrange(3)
            out.append(u)
        return out

    async def writer(self, name, patience, pause, many=False):
        seq, sent = 1, {}
        while not self.stop:
            ups, doubt = self.updates(many), False
            while not self.done:
                code = await self.send(self.any(), name, seq, ups, "next", patience)
                if code == 200:
                    break
                if code == 400 and doubt:  # An earlier copy may yet be saved, so go on under another name.
                    name, seq, sent, doubt = name + "'", 1, {}, False
                if 400 <= code < 500 and not doubt:
                    ups = self.updates(many)
                doubt |= not 400 <= code < 500
                await asyncio.sleep(0.03)
            sent[seq] = ups
            sent.pop(seq - 60, None)
            if random.random() < 0.15:
                old = random.choice(list(sent))
                await self.send(self.any(), name, old, sent[old], "repeat", patience)
            seq += 1
            await asyncio.sleep(random.random() * pause)

    async def editor(self):
        while not self.stop:
            code, body = await self.any().ask("/v1/graph")
            if code != 200:
                await asyncio.sleep(0.1)
                continue
            if next(r for r in body["graph"]["reactors"] if r["name"] == "ver")["params"]["offset"] != len(V) - 1:
                self.record["stale_graph"] = self.record.get("stale_graph", 0) + 1
                continue
            req, v = {"edit": next_edit(), "base": body["id"], "drop_state": ["*"]}, len(V) - 1
            began = now()
            while not self.done:
                node = self.any()
                code, body = await node.ask("/v1/graph", req, random.choice((0.3, 2, 8)))
                EDITS.append((v, node.name, now(), code, body))
                if code == 200:
                    break
                if 400 <= code < 500 and code != 429:
                    print("EDIT REFUSED", v, node, code, body, [(e[1], e[3]) for e in EDITS if e[0] == v], flush=True)
                    if now() - began > 40:
                        return
                    await asyncio.sleep(0.5)
                await asyncio.sleep(0.05)
            await asyncio.sleep(random.random() * 0.8)

    async def dater(self):
        self.record["dates"] = []
        while not self.done:
            await asyncio.sleep(0.15)
            ws = [w for w in self.record["writes"][-random.choice((3, 300, 99999)) :] if w[7] == 200]
            if ws:
                t = random.choice(ws)[8]["time_ms"] + random.choice((-1, 0, 0, 1))
                at = time.strftime("%FT%T", time.gmtime(t // 1000)) + f".{t % 1000:03}Z"
                self.record["dates"].append((t, *await self.any().ask(f"/v1/read?signals=ver,all&at={at}")))

    async def watchdog(self):
        self.tasks += [asyncio.create_task(it) for it in (self.editor(), self.dater(), self.sink("ver", "ver", False))]
        await super().watchdog()


def judge(rec):
    bad = collections.Counter()

    def fail(kind, *text):
        bad[kind] += 1
        if bad[kind] <= 4:
            print("BAD", kind, str(text)[:700])

    for n in rec["notes"]:
        fail("note", n)
    saved = {}
    for w, seq, ups, kind, node, b, e, code, body in rec["writes"]:
        if code == 200:
            if saved.setdefault((w, seq), (body, ups)) != (body, ups):
                fail("receipt", w, seq, body)
        elif 400 <= code < 500 and code != 429 and (kind == "repeat" or code != 400):
            fail("refused", w, seq, kind, code, body)
    for w, seq, ups, kind, node, b, e, code, body in rec["writes"]:
        if (
            code == 400
            and saved.get((w, seq), (0, 0))[1] == ups
            and saved[w, seq][0]["time_ms"] / 1000 < b + rec["wall"] - 1
        ):
            fail("400 of saved", w, seq, body)
    by = collections.defaultdict(list)
    for body, ups in saved.values():
        by[body["wave"]].append((body["index"], ups))
    for w, l in by.items():
        if len({i for i, _ in l}) != len(l):
            fail("index", w)
    start = {0: 0}
    for s in rec["streams"]:
        for _, f in s["frames"]:
            if "ver" in f["values"] and not f.get("snapshot") and f["values"]["ver"]:
                if start.setdefault(f["values"]["ver"], f["wave"]) != f["wave"]:
                    fail("edit twice", f)
    for v, node, _, code, body in EDITS:
        if code == 200 and body.get("wave") != start.get(v) and any(body["plan"].values()):
            fail("edit wave", v, start.get(v), body)
    at = {w: v for v, w in start.items()}
    top = max(f["wave"] for s in rec["streams"] for _, f in s["frames"])
    sums, rd, gt, vals, v = collections.Counter(), {s: {} for s in ["p", *M]}, collections.Counter(), [], 0
    for w in range(top + 1):
        if w and w not in at and w not in by:
            vals.append(vals[-1])
            continue
        v = at.get(w, v)
        S, G = V[v]
        for c, have in ((sums, S), (gt, G)):
            for n in [n for n in c if n not in have]:
                del c[n]
        for _, ups in sorted(by.get(w, []), key=lambda it: it[0]):
            for u in ups:
                s = u["source"]
                if s not in S:
                    fail("saved to a missing source", w, u)
                elif s in rd:
                    k = (u["at_ms"], u.get("key", 0))
                    if k not in rd[s] or rd[s][k][0] <= u["revision"]:
                        rd[s][k] = (u["revision"], u["value"])
                else:
                    sums[s] += u["value"]
                    if s == "s0":
                        for g in ("g/1", "g/2", "g/3", "g/4"):
                            if g in G:
                                gt[g] += u["value"]
        ps = sorted(rd["p"])
        pt = [k[0] for k in ps]
        price = lambda t: rd["p"][ps[i - 1]][1] if (i := bisect.bisect_right(pt, t)) else 0

        @functools.cache
        def val(n):
            if n in rd:
                return sum({k[1]: rd[n][k][1] for k in sorted(rd[n])}.values())
            if n in S:
                return sums[n]
            if n[0] == "z":
                return 0
            r = G[n]
            k, i = r["kind"], r["inputs"]
            if k == "sum":
                return sum(map(val, i))
            if k == "linear":
                return r["params"].get("offset", 0) + sum(a * val(b) for a, b in zip(r["params"]["weights"], i))
            if k == "count":
                return sum(len(rd[m]) for m in M)
            if k == "total":
                return gt[n] if n[0] == "g" else sum(x for _, x in rd[i[0]].values())
            return sum(x * price(t) for (t, _), (_, x) in rd[i[1]].items())

        vals.append({n: val(n) for n in [*S, *G] if n[0] not in "xyz"})
    hit = functools.cache(lambda n, p: any(fnmatch.fnmatchcase(n, q) for q in p.split(",")))
    sel = lambda w, p: {n: x for n, x in vals[w].items() if hit(n, p)}
    times, xs, count = {}, {}, 0

    def frame(f, p, whole, who):
        w = f["wave"]
        if w > top:
            return
        if times.setdefault(w, f["time_ms"]) != f["time_ms"]:
            fail("time", w)
        for n, x in f["values"].items():
            if n[0] == "x" and xs.setdefault((n, w), x) != x:
                fail("digest", n, w)
        got, want, old = {n: x for n, x in f["values"].items() if n[0] != "x"}, sel(w, p), sel(w - 1, p)
        if not whole:
            if set(f.get("removed", [])) != old.keys() - want.keys():
                fail("removed", who, f)
            want = {n: x for n, x in want.items() if old.get(n) != x}
        if got != want:
            fail(
                "snapshot" if whole else "frame",
                who,
                w,
                "edit" if w in at else "",
                {n: (got.get(n), want.get(n)) for n in {*got, *want} if got.get(n) != want.get(n)},
            )

    acks = sorted(
        [(e, body["wave"]) for *_, e, code, body in rec["writes"] if code == 200]
        + [(t, f["wave"]) for s in rec["streams"] for t, f in s["frames"]]
    )
    hi = [0]
    for _, w in acks:
        hi.append(max(hi[-1], w))
    floor = lambda t: hi[bisect.bisect_left(acks, (t, 0))]
    for s in rec["streams"]:
        last, who = s["after"], (s["label"], s["node"])
        if (
            s.get("end")
            and s["end"][1] not in (0, 503)
            and not (EXPIRES and s["label"] == "back" and s["end"][1] == 410)
            and s["end"][2].get("error") != "unavailable"
        ):
            fail("stream ended", who, s["after"], s["end"])
        if s["named"] and s["frames"]:
            c = max([c[1] for c in rec["commits"] if c[4] == 200 and c[3] < s["began"]], default=0)
            if s["frames"][0][1]["wave"] <= c:
                fail("named", c)
        for _, f in s["frames"]:
            count += 1
            frame(f, s["signals"], f.get("snapshot"), who)
            if f.get("snapshot") and f["wave"] < floor(s["began"]):
                fail("stale", who)
            if last is not None:
                if f["wave"] <= last or s["empty"] and f["wave"] != last + 1:
                    fail("order", who, last, f["wave"])
                if any(sel(w, s["signals"]) != sel(w - 1, s["signals"]) for w in range(last + 1, f["wave"])):
                    fail("left out", who, last, f["wave"])
            last = f["wave"]
    for node, p, w, b, e, code, body in rec["reads"]:
        if code == 200:
            frame(body, p, True, ("read", node, w))
            if body["wave"] != w if w else body["wave"] < floor(b):
                fail("stale read", node, w, body["wave"])
        elif code not in (0, 503, 410 * EXPIRES):
            fail("read refused", node, w, code, body)
    for t, code, body in rec["dates"]:
        if code == 200:
            frame(body, "ver,all", True, "at")
            if body["time_ms"] > t or times.get(body["wave"] + 1, t + 1) <= t:
                fail("at", t, body, times.get(body["wave"] + 1))
        elif code not in (0, 503, 410 * EXPIRES) and "yet to come" not in str(body):
            fail("at refused", t, code, body)
    first, got = {}, collections.defaultdict(list)
    for *_, e, code, body in rec["writes"]:
        if code == 200:
            first.setdefault(body["wave"], e)
    for s in rec["streams"]:
        if s["pinned"]:
            got[s["node"]] += [(f["wave"], t) for t, f in s["frames"]]
    for kind, b, m, e, ex in rec["faults"]:
        for node, l in got.items() if ex is not None else ():
            d = [
                min(l[i][1], e) - t
                for w, t in first.items()
                if b < t < e and 0 < (i := bisect.bisect_left(l, (w, 0))) < len(l)
            ]
            if node not in ex and max(d, default=0) > 1.8:
                print("LATE", kind, round(b - rec["began"], 1), node, round(max(d), 1), "lags", len(rec["lags"]))
    ts = sorted(e for *_, e, code, body in rec["writes"] if code == 200)
    for kind, b, m, e, ex in rec["faults"]:
        t = [b] + [x for x in ts if b < x < e] + [e]
        if ex is not None and (gap := max(y - x for x, y in itertools.pairwise(t))) > 2.5:
            print("GAP", kind, round(b - rec["began"], 1), round(gap, 1))
    print(
        f"{len(saved)} batches, {top} waves, {len(start) - 1} edits, {len(rec['faults'])} faults, {count} frames, {len(rec['reads'])} reads, stale graphs {rec.get('stale_graph')}; bad: {dict(bad)}"
    )
    return bad


if os.environ.get("RESHARD"):  # Each start has another number of shards, which its first edit as leader puts in force.
    plain = lib.Node.start
    lib.Node.start = lambda self, *flags: plain(
        self, *flags, "--set", f"ingest_shards={random.choice((0, 0, 1, 2, 3))}"
    )
load.Run, check.judge = Run, judge
run(load.main)
