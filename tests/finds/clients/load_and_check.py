"""Writers, sinks and reads of every kind under faults and edits, checked against a model and against each other.

    python load_and_check.py PROGRAM [--nodes 3] [--seconds 40] [--seed 1] [--calm] [--no-edits] [--set KEY=VALUE]

PROGRAM is driver.rs, built. Needs the Python client, and root and nftables.
"""

import argparse
import bisect
import collections
import contextlib
import http.client
import itertools
import json
import os
import random
import re
import subprocess
import sys
import threading
import time
from urllib.parse import urlencode

import wavefront
from lib import PROGRAM, Cluster, call, cut, own_network

parser = argparse.ArgumentParser()
parser.add_argument("program")
for flag, default in (
    ("--nodes", 3),
    ("--seconds", 40),
    ("--seed", 1),
    ("--crowd", 24),
    ("--filler", 3000),
    ("--named", 3),
):
    parser.add_argument(flag, type=int, default=default)
parser.add_argument("--calm", action="store_true")
parser.add_argument("--no-edits", action="store_true")
parser.add_argument("--set", action="append", default=[])
parser.add_argument("--delay")
A = parser.parse_args()
random.seed(A.seed)
S = [f"s/{i}" for i in range(12)]
GRAPH = {
    "sources": [{"name": s, "merge": "sum"} for s in S]
    + [{"name": f"f/{i}"} for i in range(A.filler // 10)]
    + [{"name": "quiet"}],
    "reactors": [{"name": f"t/{i}", "kind": "total", "inputs": [s]} for i, s in enumerate(S)]
    + [{"name": f"k/{i}", "kind": "total_by_key", "inputs": [S[i]]} for i in range(4)]
    + [{"name": f"b/{i}", "kind": "ledger", "inputs": [S[4 + i]]} for i in range(3)]
    + [{"name": f"g/{j}", "kind": "sum", "inputs": [f"t/{i}" for i in range(3 * j, 3 * j + 3)]} for j in range(4)]
    + [{"name": "all", "kind": "sum", "inputs": [f"g/{j}" for j in range(4)]}]
    + [{"name": f"fr/{i}", "kind": "total", "inputs": [f"f/{i // 10}"]} for i in range(A.filler)],
}
STEADY = [
    "s/*",
    "s/1",
    "s/1*",
    "t/*",
    "t/3",
    "t/7",
    "k/*",
    "k/0",
    "k/2",
    "b/*",
    "b/1",
    "g/*",
    "all",
    "quiet",
    "*/1",
    "*/2",
    "fr/77",
    "fr/1*",
]
CHANGING = ["a*", "*d/*", "*d/1", "*d/0"]
GRAPH["sources"] += [{"name": "od/0"}, {"name": "od/1"}]
stop, lock = threading.Event(), threading.Lock()
receipts, streams, reads, problems, counts, seen = [], [], [], [], collections.Counter(), [0]
tags = itertools.count(1)


def note(wave):
    seen[0] = max(seen[0], wave)


def problem(text):
    is_old = (
        re.search("history_gone|HistoryGone", text)
        and not text.startswith("named")
        and any("history_s=" in it for it in A.set)
    )
    counts.update(["history gone"]) if is_old else problems.append(text)


def updates():
    return [
        (random.choice(S[:2] + S), random.randrange(6), random.randrange(1, 10**6)) for _ in range(random.randint(1, 3))
    ]


def selection():
    patterns = random.sample(STEADY + CHANGING, random.choice([1, 1, 2, 3]))
    return patterns, random.choice([[], [], [1], [2, 3], [0, 5], [9]])


def start():
    return random.choice(
        [
            None,
            None,
            None,
            seen[0],
            max(seen[0] - random.randrange(50), base),
            random.randint(base, seen[0]),
            seen[0] + 30,
        ]
    )


def http_writer(name):
    for seq in itertools.count(1):
        if stop.is_set():
            return
        batch, first = updates(), None
        body = {"writer": name, "seq": seq, "updates": [{"source": s, "key": k, "value": v} for s, k, v in batch]}
        while True:
            try:
                code, answer = call(
                    random.choice(cluster.http), "/v1/write", body, timeout=random.choice([0.002, 0.3, 1, 1])
                )
            except (OSError, http.client.HTTPException, ValueError):
                continue
            if code == 200:
                if first and first != answer:
                    problem(f"two receipts {first} {answer}")
                if first or random.random() > 0.1:
                    break
                first = answer
            elif code not in (429, 503):
                return problem(f"write {code} {answer}")
        note(answer["wave"])
        receipts.append((answer["wave"], answer["index"], answer["time_ms"], batch))
        time.sleep(0.02)


def python_writer(writer):
    while not stop.is_set():
        batch = updates()
        try:
            at = writer.write([wavefront.Update(s, v, key=k) for s, k, v in batch], timeout=0.1)
        except wavefront.Unsettled:
            counts["unsettled"] += 1
            at = writer.settle()
        note(at.wave)
        receipts.append((at.wave, at.index, at.time_ms, batch))
        time.sleep(0.03)


def follow(record, until, is_done=lambda: False):
    """Plain server-sent events, resumed on any node."""
    position, is_source = record["after"], random.random() < 0.3
    while time.time() < until and not is_done():
        query = {"signals": ",".join(record["patterns"]), "empty": str(record["every"]).lower()}
        headers = {"Accept": "text/event-stream"} if is_source else {}
        if record["keys"]:
            query["keys"] = ",".join(map(str, record["keys"]))
        if position is not None:
            (headers if is_source else query)["Last-Event-ID" if is_source else "after"] = str(position)
        link = http.client.HTTPConnection(random.choice(cluster.http), timeout=2.5)
        try:
            link.request("GET", "/v1/subscribe?" + urlencode(query), headers=headers)
            answer, event = link.getresponse(), {}
            if answer.status not in (200, 429, 503):
                return problem(f"subscribe {query} {answer.status} {answer.read()}")
            while (
                answer.status == 200
                and time.time() < until
                and not is_done()
                and (line := answer.readline()).endswith(b"\n")
            ):
                if line == b"\n" and b"id" in event:
                    position = record["reached"] = int(event[b"id"])
                    note(position)
                    record["frames"] += [event[b"data"]] if b"data" in event else []
                    event = {}
                    if random.random() < record.get("hop", 0.002):
                        break
                elif b": " in line:
                    field, text = line.split(b": ", 1)
                    event[field] = text
        except (OSError, http.client.HTTPException):
            time.sleep(0.02)
        finally:
            link.close()


def new_stream(by):
    (patterns, keys), fresh = selection(), seen[0]
    streams.append(
        record := {
            "by": by,
            "patterns": patterns,
            "keys": keys,
            "after": start(),
            "every": random.random() < 0.3,
            "fresh": fresh,
            "frames": [],
        }
    )
    return record


def http_sink():
    while not stop.is_set():
        follow(new_stream("http"), time.time() + random.choice([0.1, 0.5, 2, 6]), stop.is_set)


def plain(frame):
    values = {
        name: {"error": it.cause} if isinstance(it, wavefront.SignalError) else it for name, it in frame.values.items()
    }
    return {
        "wave": frame.wave,
        "time_ms": frame.time_ms,
        "snapshot": frame.snapshot,
        "values": values,
        "removed": list(frame.removed),
    }


def python_sink(client):
    while not stop.is_set():
        record, until = new_stream("python"), time.time() + random.choice([0.5, 3, 10])
        sink = client.sink(
            *record["patterns"], after=record["after"], every_wave=record["every"], keys=record["keys"] or None
        )
        with sink, contextlib.suppress(*[wavefront.HistoryGone] * any("history_s=" in it for it in A.set)):
            while time.time() < until and not stop.is_set():
                if frame := sink.next(timeout=random.choice([0, 0.01, 0.5])):
                    note(frame.wave)
                    record["frames"].append(plain(frame))
                record["reached"] = sink.position
                if random.random() < 0.003:
                    sink.close()


def named_sink(client, name):
    """Each run must go on exactly after the last commit, by the Python client or by `watch`."""
    (patterns, keys), committed = selection(), None
    while not stop.is_set():
        streams.append(
            record := {
                "by": "named",
                "patterns": patterns,
                "keys": keys,
                "after": committed,
                "every": True,
                "fresh": seen[0],
                "frames": [],
            }
        )
        if committed and random.random() < 0.4:
            done = cluster.command(
                "watch",
                "all",
                *patterns,
                "--sink",
                name,
                "--json",
                "--frames",
                random.randint(1, 60),
                *(f"--keys={key}" for key in keys),
            )
            record.update(by="watch", patterns=["all", *patterns], every=False, frames=done.stdout.splitlines())
            wave = json.loads(record["frames"][-1])["wave"] if record["frames"] else committed
            if done.returncode == 0:
                committed = wave
                continue
            counts["watch failed: " + done.stderr[:40]] += 1
        else:
            with client.sink(*patterns, name=name, keys=keys or None, every_wave=True) as sink:
                record["frames"] += [plain(next(sink)) for _ in range(random.randint(1, 300))]
            wave = random.choice(record["frames"])["wave"]
        while committed != wave:
            with contextlib.suppress(wavefront.Unreachable):
                client.sink("all", name=name).commit(wave)
                committed = wave
        time.sleep(random.choice([0, 0.5, 4]))


def reader():
    while not stop.is_set():
        (patterns, keys), fresh = selection(), seen[0]
        query, how = {"signals": ",".join(patterns)}, random.choice(["now", "now", "now", "wave", "at"])
        if keys:
            query["keys"] = ",".join(map(str, keys))
        if how == "wave":
            query["wave"] = random.choice([fresh, random.randint(base, fresh)])
        if how == "at" and receipts:
            query["at"] = random.choice([receipts[-1][2], random.choice(receipts)[2] - random.choice([0, 1])])
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            code, frame = call(random.choice(cluster.http), "/v1/read?" + urlencode(query), timeout=3)
            counts[f"read {how} {code}"] += 1
            if code == 200:
                note(frame["wave"])
                reads.append(
                    {
                        "patterns": patterns,
                        "keys": keys,
                        "fresh": fresh,
                        "wave": query.get("wave"),
                        "at": query.get("at"),
                        "frame": frame,
                    }
                )
            elif code not in (429, 503):
                problem(f"read {query} {code} {frame}")
        time.sleep(0.02)


def rust(spread):
    process = cluster.spawn(
        [PROGRAM, "client", *cluster.http],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, **({"SPREAD": "1"} if spread else {})},
    )
    batches, sinks, order = {}, {}, lambda it: print(json.dumps(it), file=process.stdin, flush=True)
    last = {}

    def listen():
        for line in process.stdout:
            it = json.loads(line)
            if "failed" in it:
                problem(f"rust {it} {sinks.get(it['tag'], {}).get('patterns')}")
            if it.get("tag") in batches:
                writer, batch = batches[it["tag"]]
                if "wave" in it:
                    receipts.append((it["wave"], it["index"], it["time_ms"], batch))
                    last.setdefault(writer, []).append((it["tag"], it["wave"], it["index"]))
                    note(it["wave"])
                del batches[it["tag"]]
            elif "frame" in it:
                sinks[it["tag"]]["frames"].append(it["frame"])
                note(it["frame"]["wave"])
            elif "tag" in it:
                sinks.pop(it["tag"])

    threading.Thread(target=listen, daemon=True).start()
    order({"resolve": "s/*"})
    names = {}
    while not stop.is_set():
        writer = random.randrange(4)
        if writer not in names or random.random() < 0.05:
            names[writer] = f"rust-{next(tags)}"
            order({"writer": {"id": writer, "name": names[writer], "next_seq": 1}})
        for _ in range(random.choice([1, 1, 1, 3, 10, 10, 90])):
            batches[tag := next(tags)] = names[writer], updates()
            order({"send": {"writer": writer, "tag": tag, "updates": batches[tag][1]}})
        if len(sinks) < 5:
            sinks[tag := next(tags)] = record = new_stream("rust")
            record["every"] |= not set(record["patterns"]) & set(STEADY[:13])
            order(
                {
                    "sink": {
                        "tag": tag,
                        "name": None,
                        "frames": random.choice([3, 50, 500]),
                        "nap_ms": random.choice([0, 0, 500]),
                        **{field: record[field] for field in ("patterns", "keys", "after", "every")},
                    }
                }
            )
        time.sleep(0.1)
    for _ in range(300):
        if batches:
            time.sleep(0.1)
    if batches:
        problem(f"rust: {len(batches)} batches are never settled")
    for name, places in last.items():
        if [it[1:] for it in sorted(places)] != sorted(it[1:] for it in places):
            problem(f"{name}: out of order")
    process.kill()


def editor():
    there = {}
    while not stop.wait(random.choice([0.05, 0.5, 2])):
        name = random.choice(["a/0", "a/1", "d/0", "d/1", "kd/0", "kd/1"])
        if name in there and random.random() < 0.6:
            edit = {"remove": [name]}
            del there[name]
        elif name[0] == "a":
            there[name] = merge = "sum" if there.get(name) == "last" else "last"
            edit = {"sources": [{"name": name, "merge": merge, "initial": random.randrange(3)}]}
        else:
            kinds = ["total", "sum", "count", "total_by_key"] if name[0] == "d" else ["total_by_key", "ledger"]
            there[name] = kind = random.choice(kinds)
            edit = {"reactors": [{"name": name, "kind": kind, "inputs": [random.choice(S)]}]}
        for _ in range(200):
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
                code, _answer = call(
                    random.choice(cluster.http), "/v1/graph", {"edit": edit, "drop_state": ["*"]}, timeout=5
                )
                counts[f"edit {code}"] += 1
                if code < 500:
                    break
            time.sleep(0.1)


def faults():
    while not stop.wait(random.uniform(1, 3)):
        n, kind, lasts = (
            random.randrange(A.nodes),
            random.choice(["kill", "pause", "cut"]),
            random.choice([0.3, 1, 3, 6]),
        )
        with contextlib.suppress(Exception):
            n = cluster.leader(n) if random.random() < 0.5 else n
        counts[kind] += 1
        if kind == "kill":
            cluster.kill(n), stop.wait(lasts), cluster.start(n)
        elif kind == "pause":
            cluster.pause(n), stop.wait(lasts), cluster.resume(n)
        else:
            with cut(cluster, n):
                stop.wait(lasts)


def guarded(work, *args):
    def body():
        try:
            work(*args)
        except Exception as error:
            problem(f"{work.__name__}: {error!r}")

    thread = threading.Thread(target=body, daemon=True)
    thread.start()
    return thread


def advance(state, value):
    """A signal's whole value, given its value in the next frame."""
    if not isinstance(value, dict):
        return value
    if "keys" in value:
        return value
    if "changed" in value:
        return {"keys": {key: it for key, it in {**state["keys"], **value["changed"]}.items() if it is not None}}
    return {"keys": state["keys"], **value} if isinstance(state, dict) and "keys" in state else value


def own(value, keys):
    if not keys or not isinstance(value, dict):
        return value
    value = {
        field: {k: v for k, v in it.items() if int(k) in keys} if field != "error" else it
        for field, it in value.items()
    }
    return None if value == {"changed": {}} else value


def check(reference):
    frames = [json.loads(it) for it in reference["frames"]]
    by_wave, times = {it["wave"]: it for it in frames}, [it["time_ms"] for it in frames]
    first, end = frames[0]["wave"], frames[-1]["wave"]
    if [it["wave"] for it in frames] != list(range(first, end + 1)) or times != sorted(times):
        return problem("the reference has a gap, or its time falls")
    past = collections.defaultdict(lambda: ([], []))
    for frame in frames:
        for name, value in [*frame["values"].items(), *((name, None) for name in frame.get("removed", []))]:
            waves, states = past[name]
            states.append(advance(states[-1] if states else None, value))
            waves.append(frame["wave"])

    def state(name, wave):
        at = bisect.bisect_right(past[name][0], wave)
        return past[name][1][at - 1] if at else None

    # The reference against the receipts.
    saved, model = collections.defaultdict(list), collections.Counter()
    if len({it[:2] for it in receipts}) < len(receipts):
        problem("two batches have one receipt")
    for wave, _, time_ms, batch in sorted(receipts):
        saved[wave] += batch
        if by_wave[wave]["time_ms"] != time_ms:
            problem(f"wave {wave} has two times")
    for frame in frames[1:]:
        want = {}
        for source, key, value in saved[frame["wave"]]:
            i = S.index(source)
            for name in source, f"t/{i}", f"g/{i // 3}", "all":
                model[name] += value
                want[name] = model[name]
            if i < 4:
                model[i, key] += value
                want.setdefault(f"k/{i}", {"changed": {}})["changed"][str(key)] = model[i, key]
        got = {name: it for name, it in frame["values"].items() if re.match("[stgk]/|all", name)}
        if got != want:
            problem(f"wave {frame['wave']}: the receipts give {want}, the frame {got}")
            break
    matched = {}

    def names(patterns):
        if tuple(patterns) not in matched:
            rule = re.compile("|".join(it.replace("*", ".*") for it in patterns))
            matched[tuple(patterns)] = {name for name in list(past) if rule.fullmatch(name)}
        return matched[tuple(patterns)]

    def snapshot(record, frame):
        want = {
            name: own(it, record["keys"])
            for name in names(record["patterns"])
            if (it := state(name, frame["wave"])) is not None
        }
        if (
            not frame.get("snapshot")
            or frame["values"] != want
            or frame["time_ms"] != by_wave[frame["wave"]]["time_ms"]
        ):
            differ = {
                name: (want.get(name), frame["values"].get(name))
                for name in {*want, *frame["values"]}
                if want.get(name) != frame["values"].get(name)
            }
            problem(
                f"snapshot {record['patterns']} {record['keys']} at {frame['wave']} (asked {record.get('wave')}, {record.get('at')}): want, got {differ}"
            )

    for read in reads:
        frame = read["frame"]
        if not first <= frame["wave"] <= end:
            continue
        snapshot(read, frame)
        want = read["wave"] if not read["at"] else first + bisect.bisect_right(times, read["at"]) - 1
        if frame["wave"] != want if want else frame["wave"] < read["fresh"]:
            problem(f"read of wave {read['wave']} at {read['at']} gave {frame['wave']}, not {want or read['fresh']}")
    for record in streams:
        got = [it if isinstance(it, dict) else json.loads(it) for it in record["frames"]]
        got, after, wanted = [it for it in got if it["wave"] <= end], record["after"], names(record["patterns"])
        counts["frames " + record["by"]] += len(got)
        if after is None and got:
            snapshot(record, got[0])
            if got[0]["wave"] < record["fresh"]:
                problem(f"a stale snapshot: {got[0]['wave']} < {record['fresh']}")
            after, got = got[0]["wave"], got[1:]
        if after is None:
            continue
        want = []
        for wave in range(after + 1, min(end, max([record.get("reached") or 0] + [it["wave"] for it in got[-1:]])) + 1):
            whole = by_wave[wave]
            values = {
                name: part
                for name, it in whole["values"].items()
                if name in wanted and (part := own(it, record["keys"])) is not None
            }
            removed = sorted(wanted.intersection(whole.get("removed", [])))
            if values or removed or record["every"]:
                want.append((wave, whole["time_ms"], False, values, removed))
        got = [
            (it["wave"], it["time_ms"], it.get("snapshot", False), it["values"], sorted(it.get("removed", [])))
            for it in got
        ]
        for one, other in itertools.zip_longest(want, got):
            if one != other:
                problem(
                    f"{record['by']} sink {record['patterns']} {record['keys']} after {record['after']}: want {one}, got {other}"
                )
                break
    counts.update(waves=end - first, batches=len(receipts), streams=len(streams))


own_network()
flags = [word for it in A.set for word in ("--set", it)] + (["--link-delay-ms", A.delay] if A.delay else [])
with Cluster(GRAPH, A.nodes, flags, groups=True) as cluster:
    counts["cells"] = cluster.status()["cells"]
    reference, is_over = (
        {"patterns": ["*"], "keys": [], "after": None, "every": True, "frames": [], "hop": 0},
        threading.Event(),
    )
    following = guarded(follow, reference, time.time() + A.seconds + 120, is_over.is_set)
    while not reference["frames"]:
        time.sleep(0.05)
    base, client = seen[0], wavefront.Client(cluster.http)
    threads = [guarded(http_writer, f"http-{i}") for i in range(2)] + [
        guarded(python_writer, client.writer()) for _ in range(2)
    ]
    threads += [guarded(rust, spread) for spread in (False, True)] + [guarded(http_sink) for _ in range(A.crowd)]
    threads += [guarded(python_sink, client) for _ in range(4)] + [guarded(reader) for _ in range(4)]
    threads += [guarded(named_sink, client, f"named-{i}") for i in range(A.named)]
    threads += [guarded(work) for work, is_off in ((editor, A.no_edits), (faults, A.calm)) if not is_off]
    time.sleep(A.seconds)
    stop.set()
    for thread in threads:
        thread.join(40)
        if thread.is_alive():
            problem("a client hangs")
    last = seen[0]
    for _ in range(400):
        if reference["reached"] <= last:
            time.sleep(0.1)
    is_over.set()
    following.join()
    for n, process in cluster.processes.items():
        log = (cluster.top / f"n{n}.log").read_text()
        if process.poll() is not None or "panic" in log:
            problem(
                f"n{n} ended or panicked: {[line for line in log.splitlines() if 'panic' in line or 'ERROR' in line][:3]}"
            )
check(reference)
print(dict(sorted(counts.items())))
print(f"{len(problems)} problems", *(it[:600] for it in problems[:14]), sep="\n")
sys.exit(bool(problems))
