"""A load with faults and edits over gRPC, and its checker. It prints BAD and a count. Needs root, nftables, the Python client, grpcio,
and the stubs of wavefront.proto on PYTHONPATH. It is no find."""

import collections
import json
import queue
import random
import threading
import time

import grpc
import wavefront_pb2 as p
import wavefront_pb2_grpc as s
from lib import *

own_network()
W = 6
DUR = int(os.environ.get("DUR", 60))
NN = int(os.environ.get("NN", 3))
G = {
    "sources": [{"name": f"x/{i}"} for i in range(6)]
    + [{"name": f"w/{i}", "merge": "sum"} for i in range(W)]
    + [{"name": "k", "merge": "sum_by_key"}],
    "reactors": [
        {"name": "t", "kind": "total_by_key", "inputs": ["k"]},
        {"name": "all", "kind": "sum", "inputs": [f"w/{i}" for i in range(W)]},
    ],
}
stop = threading.Event()
end = threading.Event()
bad = []
cnt = collections.Counter()
rec = [{} for _ in range(W)]
streams = []
reads = []
top = [0]


def dial(c):
    ch = grpc.insecure_channel(random.choice(c.http), options=[("grpc.use_local_subchannel_pool", 1)])
    return ch, s.WavefrontStub(ch)


def writer(c, i):
    first = nxt = 1
    sig = None
    al = i % 2
    while not stop.is_set() or first < nxt:
        ch, st = dial(c)
        q = queue.Queue()
        a = queue.Queue()
        try:
            if not sig:
                sig = st.Resolve(p.ResolveRequest(patterns=[f"w/{i}", "k"]), timeout=1)
            N = {x.name: x.number for x in sig.signals}
            call_ = st.Write(iter(q.get, None))

            def rd(call_=call_, a=a):
                try:
                    for r in call_:
                        for x in r.answers:
                            a.put(x)
                except grpc.RpcError:
                    pass
                a.put(None)

            threading.Thread(target=rd, daemon=True).start()
            sent = first
            if al:
                q.put(p.WriteRequest(aliases=[p.Alias(graph=sig.graph, number=n, name=k) for k, n in N.items()]))
            while not stop.is_set() or first < nxt:
                if not stop.is_set():
                    nxt = min(first + 64, nxt + random.randint(0, 3) + (first == nxt))
                if sent < nxt:
                    q.put(
                        p.WriteRequest(
                            batches=[
                                p.Batch(
                                    writer_name=f"w{i}",
                                    seq=n,
                                    updates=p.Updates(
                                        graph=sig.graph, sources=[N[f"w/{i}"], N["k"]], keys=[0, i], ints=[n, 1]
                                    ),
                                )
                                for n in range(sent, nxt)
                            ]
                        )
                    )
                    sent = nxt
                x = a.get(timeout=0.4)
                if x is None:
                    break
                if x.HasField("refusal"):
                    code = p.RefusalCode.Name(x.refusal.code)
                    cnt[code] += 1
                    if code == "OTHER_GRAPH":
                        sig = None
                    elif code not in ("UNAVAILABLE", "OVERLOADED", "SEQUENCE_GAP"):
                        bad.append((i, x))
                        return
                    if code == "SEQUENCE_GAP" and x.refusal.expected < first:
                        bad.append(("gap", i, first, str(x)))
                    break
                r = (x.wave, x.index, x.time_ms)
                top[0] = max(top[0], x.wave)
                if rec[i].setdefault(x.seq, r) != r:
                    bad.append(("receipt", i, x))
                while first in rec[i]:
                    first += 1
                time.sleep(0.002)
        except (grpc.RpcError, queue.Empty):
            pass
        q.put(None)
        ch.close()
        time.sleep(0.01)


def dec(f, names):
    v = {names.get(n, f"?{n}"): x for n, x in zip(f.int_signals, f.ints)}
    v.update({names.get(n, f"?{n}"): json.loads(x.json) for n, x in zip(f.other_signals, f.others)})
    return v


PATS = [["w/*"], ["x/*", "all"], ["*"], ["t", "w/1"], ["all"]]


def sink(c):
    while not end.is_set():
        pats = random.choice(PATS)
        after = start = random.choice([None, max(0, top[0] - random.choice([5, 100, 2000]))])
        keys = random.choice([[], [1, 2]])
        every = random.random() < 0.5
        out = []
        streams.append((pats, keys, start, every, out))
        g = None
        names = {}
        for _ in range(8):
            ch, st = dial(c)
            try:
                for r in st.Subscribe(
                    p.SubscribeRequest(patterns=pats, after=after, keys=keys, every_wave=every, known_graph=g),
                    timeout=random.choice([0.01, 0.1, 0.5, 2]),
                ):
                    if r.HasField("signals"):
                        g = r.signals.graph
                        names = {x.number: x.name for x in r.signals.signals}
                    if r.HasField("frame"):
                        after = r.frame.wave
                        out.append((after, r.frame.snapshot, dec(r.frame, names), sorted(r.frame.removed)))
            except grpc.RpcError as e:
                if e.code().name in ("INVALID_ARGUMENT", "OUT_OF_RANGE"):
                    cnt["sub " + e.details()[:50]] += 1
            ch.close()


def reader(c):
    while not end.is_set():
        ch, st = dial(c)
        pats = random.choice(PATS)
        floor = top[0]
        w = random.choice([None, None, max(0, floor - random.randint(0, 300))])
        num = random.choice([None, p.Numbers(first=random.randint(0, 10), count=4)])
        try:
            r = st.Read(p.ReadRequest(patterns=pats, wave=w, numbers=num), timeout=1)
            names = {x.number: x.name for x in r.signals.signals}
            if r.frame.wave != w and (w is not None or r.frame.wave < floor):
                bad.append(("stale", floor, w, r.frame.wave))
            reads.append((pats, num, r.frame.wave, dec(r.frame, names), set(names.values())))
        except grpc.RpcError as e:
            if e.code().name in ("INVALID_ARGUMENT", "OUT_OF_RANGE"):
                cnt[f"read past={w is not None} page={num is not None} " + e.details()[:50]] += 1
        ch.close()
        time.sleep(0.01)


def editor(c):
    while not stop.is_set():
        n = f"x/{random.randint(1, 3)}"
        try:
            code, _ = call(
                random.choice(c.http),
                "/v1/graph",
                {"edit": random.choice([{"remove": [n]}, {"sources": [{"name": n}]}]), "drop_state": ["*"]},
                timeout=2,
            )
            cnt[f"edit{code}"] += 1
        except Exception:
            pass
        time.sleep(random.random() * 0.6)


import fnmatch

with Cluster(G, nodes=NN, groups=True) as c:
    ws = [threading.Thread(target=writer, args=(c, i), daemon=True) for i in range(W)]
    ts = [threading.Thread(target=f, args=(c,), daemon=True) for f in [sink] * 5 + [reader] * 2 + [editor]]
    [t.start() for t in ws + ts]
    t0 = time.time()
    while time.time() - t0 < DUR:
        time.sleep(2)
        n = random.randrange(NN)
        with contextlib.suppress(Exception):
            n = random.choice([n, c.leader(n)])
        k = random.choice(["kill", "pause", "cut"])
        cnt[k] += 1
        d = random.uniform(0.3, 2.5)
        if k == "kill":
            c.kill(n)
            time.sleep(d)
            c.start(n)
        elif k == "pause":
            c.pause(n)
            time.sleep(d)
            c.resume(n)
        else:
            with cut(c, n):
                time.sleep(d)
    stop.set()
    [t.join(30) for t in ws]
    end.set()
    [t.join(30) for t in ts]
    import wavefront

    cl = wavefront.Client(c.http)
    last = cl.read("all").wave
    st = dict(cl.read("*", wave=0).values)
    S = {0: dict(st)}
    F = {}
    per = collections.defaultdict(lambda: collections.Counter())
    for i, r in enumerate(rec):
        assert sorted(r) == list(range(1, len(r) + 1)) and [r[n] for n in sorted(r)] == sorted(set(r.values()))
        for n, (w, _, _) in r.items():
            per[w][f"w/{i}"] += n
            per[w][str(i)] += 1
    tot = collections.Counter()
    for f in cl.sink("*", after=0, every_wave=True):
        F[f.wave] = f
        tot.update(per[f.wave])
        old = st["t"]
        st.update(f.values)
        [st.pop(x) for x in f.removed]
        if "t" in f.values:
            st["t"] = {"keys": {**old["keys"], **f.values["t"]["changed"]}}
        S[f.wave] = dict(st)
        if any(st[f"w/{i}"] != tot[f"w/{i}"] or st["t"]["keys"].get(str(i), 0) != tot[str(i)] for i in range(W)) or st[
            "all"
        ] != sum(st[f"w/{i}"] for i in range(W)):
            bad.append(("total", f.wave))
        if f.wave >= last:
            break
    m = lambda n, pats: any(fnmatch.fnmatch(n, x) for x in pats)

    def part(v, pats, keys=()):
        v = {n: x for n, x in v.items() if m(n, pats)}
        if keys and "t" in v:
            ((k, d),) = v["t"].items()
            d = {a: b for a, b in d.items() if int(a) in keys}
            v["t"] = {k: d}
            if k == "changed" and not d:
                del v["t"]
        return v

    for pats, keys, at, every, out in streams:
        for w, snap, v, rem in out:
            cnt["frames"] += 1
            if snap != (at is None):
                bad.append(("snap", w))
            if snap:
                if v != part(S[w], pats, keys):
                    bad.append(("snapshot", w, v, S[w]))
            else:
                if w <= at or every and w != at + 1:
                    bad.append(("order", at, w))
                for u in range(at + 1, w + 1):
                    e = (part(F[u].values, pats, keys), sorted(x for x in F[u].removed if m(x, pats)))
                    if e != ((v, rem) if u == w else ({}, [])):
                        bad.append(("frame", pats, keys, u, w, e, v, rem))
            at = w
    for pats, num, w, v, names in reads:
        e = part(S[w], pats)
        if set(v) != names or (v != e if num is None else any(e.get(k) != x for k, x in v.items())):
            bad.append(("read", pats, str(num), w, v, names, e))
    print(
        dict(cnt),
        "batches",
        sum(map(len, rec)),
        "streams",
        len(streams),
        "reads",
        len(reads),
        "waves",
        last,
        "BAD",
        len(bad),
    )
    [print(str(b)[:700]) for b in bad[:8]]
