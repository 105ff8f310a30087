#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM SEED SECONDS [faults] [small] [shards] [grow] [calm] [unruly]
# Load and checker. Writers, sinks and readers run while the graph is edited at random, and nodes are killed and paused.
# Every frame, snapshot and past read is then compared with a sequential model. Exits 1 if one differs.
# Meters that send zeros and dips and roll over move between two registers, whose sum must be that of a third.
# small: cells are split. grow: nodes join. calm: few edits. unruly: reactors hang, crash and disagree.
import collections
import copy
import itertools
import threading
from collections.abc import Iterable, Iterator

from lib import *

P = 1_000_000_007
SEED, SECONDS, FLAGS = int(sys.argv[2]), float(sys.argv[3]), sys.argv[4:]
KEYED, TWINS = (
    ("book", "book_v2", "total_by_key"),
    {"probe": "probe_v2", "probe_v2": "probe", "book": "book_v2", "book_v2": "book"},
)
KINDS = [
    "probe",
    "probe",
    "probe_v2",
    "running",
    "stirred",
    "tallied",
    "apart",
    "book",
    "book_v2",
    "total",
    "count",
    "sum",
    "max",
    "total_by_key",
]
KINDS += ["unruly"] * 3 * ("unruly" in FLAGS)
ADDERS = (*KEYED, "probe", "probe_v2", "tallied", "apart", "total")
DIALS, HOUR_MS, SLOT_MS = [f"d/{n}" for n in range(4)], 3_600_000, 1000
ERRATIC, ROLLOVER = ["u/undated", "u/dated", "u/mixed"], 100_000
CAUSES = {
    1: "the reactor ran for more than 1000 ms in one wave",
    2: "the reactor overflowed its stack",
    3: "the reactor tried to abort the process",
    4: "its twins disagreed: a reactor must depend on nothing but its inputs and its saved state",
}
is_error = lambda value: isinstance(value, dict)


def has_news(spec: dict, changes: dict) -> bool:
    "A source with a new `initial` is listed without changes. That runs only the readers of its value."
    reads_values = spec["kind"] not in (*KEYED, "tallied", "apart", "total", "count")
    return any(changes.get(i) or (reads_values and i in changes) for i in spec["inputs"])


class Metering:
    """A `register` or an `energy` with `interval_ms`, over dials that only rise. Its value is worked out anew from all
    readings, by "Corrections after a move" in docs/changes.md and "Registers" in docs/readings.md."""

    def __init__(self, spec: dict) -> None:
        # A stay is a dial's place in the list. It has the dates that it knows by key, and the dates that bound it.
        self.stays = [{"dial": dial, "dates": {}, "joined": {}, "left": None} for dial in spec["inputs"]]
        self.counted, self.hours = {}, []

    def follow(self, spec: dict, time_ms: int, readings: dict, lost: set[str], losers: dict) -> None:
        self.kind = spec["kind"]
        # A new one goes on from the last readings of the dials that another has lost.
        self.stays = [stay for stay in self.stays if self.hours or stay["dial"] not in lost]
        self.hours.append((time_ms, spec.get("params", {}).get("interval_ms", 0) // HOUR_MS))
        for dial in DIALS:
            present, times = self.present(dial), spec["inputs"].count(dial)
            for stay in present[times:]:
                stay["left"] = {key: max(dates) for key, dates in stay["dates"].items()}
                stay["left_ms"] = time_ms
            for _ in range(len(present), times):
                last = {key: at_ms for key, at_ms in sorted(readings[dial])}
                stay = {"dial": dial, "dates": {k: {it} for k, it in last.items()}, "joined": last, "left": None}
                # An energy counts earlier dates by the params of one that has lost the dial.
                likest = lambda it: (it["has_left"], it["hours"] != self.hours[-1][1], it["name"])
                self.stays.append(stay | {"since_ms": time_ms, "donor": min(losers[dial], key=likest, default=None)})

    def as_donor(self, name: str, dial: str) -> dict:
        stays = self.present(dial)[:1] or [stay for stay in self.stays if stay["dial"] == dial]
        # Of two stays that ended together, the first counts as the later.
        stays = sorted(stays, key=lambda stay: stay.get("left_ms", 0), reverse=True)
        by_key = {key: stay for stay in reversed(stays) for key in stay["dates"]}
        has_left = not self.present(dial)
        return {"name": name, "has_left": has_left, "hours": self.hours[-1][1], "of": self, "stays": by_key}

    def hours_of(self, stay: dict, key: int, at_ms: int) -> int:
        donor = stay.get("donor")
        earlier = donor and donor["stays"].get(key)
        if earlier and at_ms < min(stay["since_ms"], earlier.get("left_ms", stay["since_ms"])):
            return donor["of"].hours_of(earlier, key, at_ms)
        return next((it for ms, it in reversed(self.hours) if ms <= at_ms), self.hours[0][1])

    def present(self, dial: str) -> list[dict]:
        return [stay for stay in self.stays if stay["dial"] == dial and stay["left"] is None]

    def take_new(self, dial: str, key: int, at_ms: int) -> None:
        self.counted[dial, key, at_ms] = self.present(dial)
        for stay in self.stays:
            is_open = stay["left"] is None or at_ms <= stay["left"].get(key, 0)
            if stay["dial"] == dial and is_open and at_ms > stay["joined"].get(key, 0):
                stay["dates"].setdefault(key, set()).add(at_ms)

    def value(self, readings: dict) -> int:
        if self.kind == "register":
            spans = [(readings[it["dial"]], *dated) for it in self.stays for dated in it["dates"].items()]
            return sum(shown[key, max(dates)] - shown[key, min(dates)] for shown, key, dates in spans)
        counted = ((dial, key, ms, stay) for (dial, key, ms), stays in self.counted.items() for stay in stays)
        return sum(readings[dial][key, ms] * self.hours_of(stay, key, ms) for dial, key, ms, stay in counted)


class Model:
    "A graph is a dict by name, in an order in which each signal comes after its inputs."

    def __init__(self, graph):
        self.graph, self.value, self.state, self.keys = {}, {}, {}, {}
        self.change(graph)
        self.follow_meters(0, graph)

    def readings(self) -> dict:
        return {dial: self.state[dial].get("seen", {}) for dial in DIALS}

    def follow_meters(self, time_ms: int, names: Iterable[str]) -> None:
        meters = [(self.state[name], spec["inputs"]) for name, spec in self.graph.items() if name[0] == "m"]
        lost = {stay["dial"] for state, inputs in meters for stay in state.stays if stay["dial"] not in inputs}
        losers = {dial: [] for dial in DIALS}
        for name, spec in self.graph.items():
            if name[0] == "m" and spec["kind"] == "energy":
                for dial in {stay["dial"] for stay in self.state[name].stays} - set(spec["inputs"]):
                    losers[dial].append(self.state[name].as_donor(name, dial))
        for name in filter(lambda name: name[0] == "m", names):
            self.state[name].follow(self.graph[name], time_ms, self.readings(), lost, losers)

    def shape(self, graph, name):
        return graph[name].get("kind") or graph[name]["merge"]

    def change(self, new):
        old, self.graph, fresh, stale = self.graph, new, set(), set()
        for name in set(old) - set(new):
            del self.value[name], self.state[name]
            self.keys.pop(name, None)
        for name, spec in new.items():
            was = self.shape(old, name) if name in old else None
            if was not in (self.shape(new, name), TWINS.get(self.shape(new, name), 0)):
                fresh.add(name)
                self.state[name] = {}
                self.keys.pop(name, None)
                if spec.get("kind") in KEYED:
                    self.keys[name] = {}
                if name[0] == "m":
                    self.state[name], self.value[name] = Metering(spec), 0
                    continue
                self.value[name] = self.run(name, 0, {}, dict(self.value), True) if "kind" in spec else spec["initial"]
            elif "kind" in spec and (
                spec != old[name] or any(self.shape(old, i) != self.shape(new, i) for i in spec["inputs"])
            ):
                stale.add(name)
        return fresh, stale, sorted(set(old) - set(new))

    def run(self, name, time_ms, changes, previous, is_new):
        spec, state, value = self.graph[name], self.state[name], self.value
        kind, inputs = spec["kind"], spec["inputs"]
        listed = [change for i in inputs for change in changes.get(i, ())]
        readings = [(key, new) for key, old, new in listed if old is None and new is not None]
        amounts = [(key, new - (old or 0)) for key, old, new in listed if new is not None]
        amounts += [] if kind.startswith("probe") else self.amends.get(name, [])
        error = next((value[i] for i in inputs if is_error(value[i])), None)
        number = lambda it, other: other if is_error(it) else it
        if kind.startswith("probe"):
            factor, hashed = 31 if kind == "probe" else 37, state.get("hash", 0)
            # It skips a run whose only news is growth, which a total passes on while it is an error too.
            if not (
                is_new or amounts or state.get("due", 1e18) <= time_ms or any(value[i] != previous[i] for i in inputs)
            ):
                return value[name]
            counts = state["counts"] = {i: state.get("counts", {}).get(i, 0) for i in inputs}
            terms = [spec["params"]["salt"] + is_new]
            if state.get("due", 1e18) <= time_ms:
                del state["due"]
                terms.append(77)
            for i in inputs:
                for key, old, new in [*changes.get(i, ()), *self.undone.get((name, i), ())]:
                    if new is not None:
                        counts[i] += 1
                        terms += [key, -1 if old is None else old, new]
            for i in inputs:
                terms += [number(value[i], -2), number(previous[i], -2), counts[i]]
            for term in terms:
                hashed = (hashed * factor + term) % P
            if hashed % 4 == 0 and time_ms:
                state["due"] = time_ms + hashed % 400
            state["hash"] = hashed
            return hashed % 1000 if hashed % 29 else {"error": f"{name}: panicked: unlucky"}
        if kind == "unruly":
            state["runs"], cause = state.get("runs", 0) + 1, CAUSES.get(value["z"] + spec["params"]["salt"])
            if cause:
                state.setdefault("cause", cause)
            return {"error": f"{name}: {state['cause']}"} if "cause" in state else state["runs"]
        if kind == "stirred":
            state["runs"] = state.get("runs", 0) + 1
            return state["runs"]
        if kind == "running":
            return sum(number(value[i], 0) for i in inputs)
        if kind in ("sum", "max"):
            return error or (sum if kind == "sum" else max)(value[i] for i in inputs)
        count = sum(old is None for _, old, _ in listed)
        if kind in ("total", "count", "tallied", "apart"):
            total = sum(amount for _, amount in amounts)
            state["n"] = state.get("n", 0) + {"count": count, "tallied": total * 1000 + count}.get(kind, total)
            return error if kind == "total" and error else state["n"] % P if kind == "tallied" else state["n"]
        keys, output = self.keys[name], {}
        if kind == "total_by_key":
            for key, amount in amounts:
                output[key] = state[key] = state.get(key, 0) + amount
        elif any(new == 13 for _, new in readings):
            return {"error": f"{name}: thirteen"}
        else:
            for key, new in readings:
                if new % 7 == 0:
                    state.pop(key, None)
                    output[key] = None
                else:
                    output[key] = state[key] = (
                        state.get(key, 0) * (31 if kind == "book" else 37) + state.get(key + 1, 0) + new
                    ) % P
        changed = self.changed[name] = {str(key): new for key, new in output.items() if keys.get(str(key)) != new}
        for key, new in changed.items():
            keys.pop(key) if new is None else keys.update({key: new})
        return "keyed"

    changed, amends, undone = {}, {}, {}

    def amend(self, name: str, place: tuple[int, int], old: int | None, new: int) -> None:
        "A correction counts as often as each reactor counted the reading. A reactor is known by its state."
        adders = [it for it, spec in self.graph.items() if spec.get("kind") in ADDERS]
        now = {it: (self.state[it], self.graph[it]["inputs"].count(name)) for it in adders}
        then = self.state[name].setdefault("counted", {}).setdefault(place, now)
        for it, (state, times) in now.items():
            was, counted = then.get(it, (None, 0))
            if more := counted * (was is state) - times:
                if not self.graph[it]["kind"].startswith("probe"):
                    self.amends.setdefault(it, []).append((place[0], more * (new - old)))
                elif more < 0:
                    self.undone.setdefault((it, name), []).append((place[0], new, old))

    def snapshot(self, name):
        value = self.value[name]
        return {**(value if is_error(value) else {}), "keys": self.keys[name]} if name in self.keys else value

    def step(self, time_ms, updates, graph):
        self.amends, self.undone = {}, {}
        fresh, stale, removed = self.change(graph) if graph else (set(), set(), [])
        self.follow_meters(time_ms, fresh | stale)
        previous, changes, frame, self.changed = dict(self.value), collections.defaultdict(list), {}, {}
        for update in updates:
            name, key, new, at_ms = update["source"], update["key"], update["value"], update.get("at_ms")
            state, merge, old = self.state[name], self.graph[name]["merge"], None
            if merge == "sum":
                state["sum"] = state.get("sum", 0) + new
            else:
                if at_ms:
                    old, state.setdefault("seen", {})[key, at_ms] = state.get("seen", {}).get((key, at_ms)), new
                    if old == new:
                        continue
                    self.amend(name, (key, at_ms), old, new)
                    for it in self.graph if old is None and name in DIALS else ():
                        if it[0] == "m":
                            self.state[it].take_new(name, key, at_ms)
                date, slot = (at_ms, 0, key) if at_ms else (time_ms, 1, 0), key if merge == "sum_by_key" else 0
                if date >= state.setdefault("latest", {}).get(slot, ((0,),))[0]:
                    state["latest"][slot] = (date, new)
            changes[name].append((key, old, new))
        for name, spec in self.graph.items():
            state, was = self.state[name], previous[name]
            if "kind" not in spec:
                if name in changes or graph:
                    latest = [new for _, new in state.get("latest", {}).values()]
                    self.value[name] = (
                        (latest or [spec["initial"]])[0]
                        if spec["merge"] == "last"
                        else spec["initial"] + state.get("sum", 0) + sum(latest)
                    )
                    if self.value[name] != was:
                        changes[name]
            elif name[0] == "m":
                self.value[name] = state.value(self.readings())
            elif name in stale or name in self.amends or has_news(spec, changes) or state.get("due", 1e18) <= time_ms:
                new = self.value[name] = self.run(name, time_ms, changes, previous, name in stale)
                if new != was:
                    changes[name].append((0, None, None if is_error(new) else new))
            new = self.value[name]
            if name in fresh:
                frame[name] = copy.deepcopy(self.snapshot(name))
            elif new == "keyed" and (self.changed.get(name) or new != was):
                frame[name] = {**({"error": None} if new != was else {}), "changed": self.changed[name]}
            elif new != was:
                frame[name] = new
        return frame, removed


def rank(name):
    return int(name.split("/")[1]) if name.startswith("r/") else 100 if name[0] == "m" else -1


def new_reactor(rng, graph, name, kind=None):
    is_read = any(name in it.get("inputs", ()) for it in graph.values())
    kind = kind or rng.choice([kind for kind in KINDS if not (is_read and kind in KEYED)])
    if kind == "unruly":
        return reactor(name, kind, ["z"], salt=-10 * rank(name) - 10)
    readable = [n for n, it in graph.items() if rank(n) < rank(name) and it.get("kind") not in KEYED and n[0] != "v"]
    if kind in KEYED:
        readable = [n for n in readable if n[0] == "s"]
    inputs = rng.sample(readable, min(len(readable), rng.randint(1, 4)))
    inputs += inputs[:1] * (rng.random() < 0.2 and not kind.startswith("probe"))
    return reactor(name, kind, inputs, **({"salt": rng.randrange(9)} if kind.startswith("probe") else {}))


def new_source(rng, name):
    return source(name, merge=rng.choice(["last", "sum", "sum_by_key"]), initial=rng.randrange(3))


def mutate(rng, graph, version):
    graph = {name: it for name, it in copy.deepcopy(graph).items() if name[0] != "v"}
    for _ in range(rng.choice([1, 2, 3, 5, 8, 40 if version % 4 == 0 else 2])):
        name = f"s/{rng.randrange(1, 17)}" if rng.random() < 0.25 else f"r/{rng.randrange(70)}"
        spec, draw = graph.get(name), rng.random()
        readers = [it for it in graph.values() if name in it.get("inputs", ())]
        if spec and draw < 0.15 and name != "s/0":
            for reader in readers:
                reader["inputs"] = [i for i in reader["inputs"] if i != name] or ["s/0"]
            del graph[name]
        elif name[0] == "s":
            graph[name] = new_source(rng, name) if not spec or draw < 0.3 else {**spec, "initial": rng.randrange(5)}
        elif not spec or draw < 0.3:
            graph[name] = new_reactor(rng, graph, name)
        elif draw < 0.55 and spec["kind"] in TWINS:
            spec["kind"] = TWINS[spec["kind"]]
        else:
            graph[name] = new_reactor(rng, graph, name, spec["kind"])
    for name in rng.sample([f"m/{n}" for n in range(8)], rng.randrange(3)):
        kind = graph[name]["kind"] if name in graph and rng.random() < 0.9 else rng.choice(["register", "energy"])
        params = {"interval_ms": rng.randint(1, 3) * HOUR_MS} if kind == "energy" else {}
        graph[name] = reactor(name, kind, rng.choices(DIALS, k=rng.randint(1, 3)), **params)
    graph[f"v/{version}"] = source(f"v/{version}", merge="last", initial=0)
    return dict(sorted(graph.items(), key=lambda item: rank(item[0])))


def as_file(graph: dict, version: int) -> tuple[list, list]:
    "With the erratic meters, of which the model knows nothing."
    rng, signals = random.Random(f"{SEED}/{version}"), [*graph.values(), source("u/none", initial=0)]
    for meter in ERRATIC:
        signals.append(source(meter, merge="sum_by_key", initial=0))
        readers = (rng.choice("ab"), "all")
        for it in ("a", "b", "all"):
            inputs = ["u/none", *[meter] * (it in readers)]
            signals.append(reactor(f"{meter}/{it}", "register", inputs, rollover=ROLLOVER))
    return [it for it in signals if "kind" not in it], [it for it in signals if "kind" in it]


def erratic_dial(rng: random.Random) -> Iterator[int]:
    dial = rng.randrange(ROLLOVER)
    while True:
        sort = rng.choice(["zero", "dip", "no value", "good", "good", "good"])
        for _ in range(rng.randrange(1, rng.choice([4, 12, 60]))):
            dial = (dial + rng.randrange(200, 400)) % ROLLOVER
            yield {"zero": 0, "dip": max(0, dial - 900), "no value": ROLLOVER - 1}.get(sort, dial)


def take_erratic(values: dict) -> dict:
    return {name: values.pop(name) for name in list(values) if name.startswith("u/")}


def unkept_sums(values: dict) -> dict:
    triples = {meter: [values.get(f"{meter}/{it}", 0) for it in ("a", "b", "all")] for meter in ERRATIC}
    return {meter: it for meter, it in triples.items() if any(map(is_error, it)) or it[0] + it[1] != it[2]}


def test():
    rng, graph = (
        random.Random(SEED),
        {"s/0": source("s/0", merge="sum", initial=0), "z": source("z", merge="last", initial=0)},
    )
    graph |= {dial: source(dial, merge="sum_by_key", initial=0) for dial in DIALS}
    for _ in range(12):
        graph = mutate(rng, graph, 0)
    # One sink asks for these from the first wave on.
    while not any(name.startswith("r/1") for name in graph):
        graph = mutate(rng, graph, 0)
    settings = (
        ["cell_state_bytes=60000", "large_state_bytes=4000", "blob_bytes=16384", "history_memory_bytes=200000"]
        if "small" in FLAGS
        else []
    )
    c = Cluster(
        *as_file(graph, 0),
        nodes=3 if "grow" in FLAGS else 5,
        settings=settings + ["ingest_shards=2"] * ("shards" in FLAGS),
    )
    graphs, changes, batches, refused, sinks, reads, odd = {0: graph}, {}, [], [], collections.defaultdict(list), [], []
    stop, stop_all, base_ms, threads = threading.Event(), threading.Event(), int(time.time() * 1000) - 100_000, []

    def insist(rng, method, path, body, timeout):
        while not stop_all.is_set():
            code, answer = c.request(rng.choice(list(c.process)), method, path, body, timeout)
            if code not in (0, 429, 503):
                return code, answer
            time.sleep(0.05)
        return 0, {}

    def writer(name):
        rng, seq = random.Random(f"{SEED}{name}"), 1
        while not stop.is_set():
            names = [n for n in graphs[max(graphs) - (max(graphs) > 0 and rng.random() < 0.5)] if n[0] == "s"]
            updates = [
                dict(
                    source=rng.choice(names),
                    key=rng.choice([rng.randrange(10), rng.randrange(3000)]),
                    value=rng.randrange(300),
                    **({"at_ms": base_ms + rng.randrange(20) * 1000} if rng.random() < 0.5 else {}),
                )
                for _ in range(rng.randint(1, 12))
            ]
            if rng.random() < 0.3:
                slot = (int(time.time() * 1000) - base_ms) // SLOT_MS + rng.choice(
                    [rng.randint(-3, 2), -rng.randrange(25)]
                )
                dial = {"source": rng.choice(DIALS), "key": rng.randrange(2), "at_ms": base_ms + slot * SLOT_MS}
                updates.append({**dial, "value": 100 * slot + rng.randrange(20)})
            if "unruly" in FLAGS:
                targets = [rank(n) for n, it in graphs[max(graphs)].items() if it.get("kind") == "unruly"]
                trigger = (
                    10 * rng.choice(targets) + 10 + rng.choice([1, 2, 3, 3, 4, 4, 4])
                    if targets and rng.random() < 0.015
                    else 0
                )
                updates.append({"source": "z", "key": 0, "value": trigger})
            body = {"writer": name, "seq": seq, "updates": updates}
            code, answer = insist(rng, "POST", "/v1/write", body, 2)
            if code == 200:
                batches.append((answer, body))
                seq += 1
                mine = [it for it in batches[-60:] if it[1]["writer"] == name]
                if mine and rng.random() < 0.1:
                    receipt, body = rng.choice(mine)
                    again = insist(rng, "POST", "/v1/write", body, 2)
                    if again[0] and again != (200, receipt):
                        odd.append(("a repeat got another answer", receipt, again))
            elif code == 400:
                refused.append(answer)
                name, seq = name + "+", 1
                name = name if len(name) < 100 else f"x{rng.random()}"
            else:
                odd.append(("write", code, answer))
            time.sleep(rng.random() * 0.04)

    def erratic_writer() -> None:
        rng, last = random.Random(f"{SEED}u"), {}
        dials = {(meter, key): erratic_dial(rng) for meter in ERRATIC for key in range(2)}
        for seq in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(1)):
            updates, now_ms = [], int(time.time() * 1000)
            for (meter, key), dial in dials.items():
                is_dated = meter == "u/dated" or (meter == "u/mixed" and rng.random() < 0.5)
                updates.append(
                    {"source": meter, "key": key, "value": next(dial), **({"at_ms": now_ms} if is_dated else {})}
                )
                # One of the last few readings is corrected.
                last[meter, key] = [*last.get((meter, key), []), updates[-1]][-8:]
                if rng.random() < 0.1 and "at_ms" in (it := rng.choice(last[meter, key])):
                    updates.append({**it, "value": rng.choice([0, max(0, it["value"] - 50)])})
            code, answer = insist(rng, "POST", "/v1/write", {"writer": "u", "seq": seq, "updates": updates}, 2)
            odd.extend([("write", code, answer)] * (code not in (0, 200)))
            time.sleep(0.02)

    def editor():
        while not stop.is_set():
            version = max(graphs) + 1
            graphs[version] = mutate(rng, graphs[version - 1], version)
            sources, reactors = as_file(graphs[version], version)
            base = insist(rng, "POST", "/v1/graph", {"edit": {}, "dry_run": True}, 5)[1].get("base")
            body = {"graph": {"sources": sources, "reactors": reactors}, "drop_state": ["*"], "base": base}
            code, answer = insist(rng, "POST", "/v1/graph", body, 8)
            while "cannot be started" in answer.get("message", ""):
                code, answer = insist(rng, "POST", "/v1/graph", body, 8)
            if code != 200:
                return odd.append(("change", version, code, answer))
            changes[version] = answer
            stop.wait(rng.choice([0, 0.1, 12, 16] if "calm" in FLAGS else [0, 0, 0.05, 0.3, 1.5]))

    def sink(name, query, lasts):
        rng, last = random.Random(name), 0
        while not stop_all.is_set():
            end = time.monotonic() + rng.random() * lasts
            for frame in c.frames(rng.choice(list(c.process)), f"{query}&empty=true&after={last}", 2):
                if "refused" in frame:
                    odd.extend([(name, last, frame)] * (frame["refused"] not in (429, 503)))
                    break
                sinks[name].append(frame)
                last = frame["wave"]
                if time.monotonic() > end or stop_all.is_set():
                    break
            time.sleep(0.05 if name == "all" else rng.random() * lasts)

    def reader():
        rng = random.Random(SEED)
        while not stop.is_set():
            near = [it["wave"] + rng.randint(-2, 0) for it in list(changes.values())] + [
                it[0]["wave"] for it in batches[::200]
            ]
            wave = max(1, rng.choice(near)) if near and rng.random() < 0.6 else None
            node = rng.choice(list(c.process))
            if not wave and rng.random() < 0.5:
                frames = [
                    it for it, _ in zip(c.frames(node, "signals=*&empty=true", 2), range(10)) if "refused" not in it
                ]
                reads.extend(frames[:1])
                sinks[f"brief{len(sinks)}"] = frames[1:]
                continue
            code, answer = c.request(node, "GET", "/v1/read?signals=*" + (f"&wave={wave}" if wave else ""), timeout=3)
            if code == 200 and answer["wave"] == (wave or answer["wave"]):
                reads.append(answer)
            elif code not in (0, 429, 503):
                odd.append(("read", wave, code, answer))
            time.sleep(0.1)

    jobs = [(writer, f"w{n}") for n in range(3)] + [(editor,), (reader,), (erratic_writer,)]
    jobs += [
        (sink, "all", "signals=*", 30),
        (sink, "some", "signals=r/1*,s/0&keys=1,2,3", 3),
        (sink, "late", "signals=*", 6),
    ]
    for job, *args in jobs:
        threads.append(threading.Thread(target=job, args=args, daemon=True))
        threads[-1].start()
    end, dice, faults = time.monotonic() + SECONDS, random.Random(SEED), collections.Counter()
    while time.monotonic() < end:
        time.sleep(dice.uniform(0.5, 2.5))
        odd.extend((f"n{i} ended", p.poll(), c.log(i)[-600:]) for i, p in c.process.items() if p.poll() is not None)
        if "grow" in FLAGS and len(c.process) < 7 and dice.random() < 0.3:
            c.start(len(c.process))
        if "faults" in FLAGS:
            fault = dice.choice(["kill", "kill", "pause", "kill leader", "pause leader", "kill two", "kill all"])
            nodes = (
                list(c.process)
                if "all" in fault
                else [c.leader()]
                if "leader" in fault
                else dice.sample(list(c.process), 1 + ("two" in fault))
            )
            faults[fault] += 1
            c.kill(*nodes) if "kill" in fault else c.pause(nodes[0])
            time.sleep(dice.uniform(0, 2.5))
            [(c.start if "kill" in fault else c.resume)(i) for i in nodes]
    stop.set()
    [thread.join(40) for thread in threads[:6]]
    odd.extend(("never answered", n) for n, thread in enumerate(threads[:6]) if thread.is_alive())
    top = max([it["wave"] for it, _ in batches] + [it["wave"] for it in reads])
    until(lambda: sinks["all"] and sinks["all"][-1]["wave"] >= top or odd, 40, "the sink")
    stop_all.set()
    odd.extend(
        ("quarantined", it) for it in c.status()["quarantined"] if "unruly" not in FLAGS or it["withheld_through_wave"]
    )
    code, text = c.command("replay", "--http", f"127.0.0.1:{c.http[0]}", "--json")
    odd[:0] = [("replay", text)] * (code != 0)
    if os.environ.get("WF_DUMP"):
        json.dump(
            {"graphs": graphs, "changes": changes, "batches": batches, "frames": sinks["all"], "odd": odd},
            open(f"{os.environ['WF_DUMP']}/{SEED}.json", "w"),
        )
    recuts = sum(c.log(i).count("graph_recut") for i in c.process)
    quarantines = len(
        {
            name
            for frame in sinks["all"]
            for name, it in frame["values"].items()
            if is_error(it) and any(f"{name}: {cause}" == it.get("error") for cause in CAUSES.values())
        }
    )
    c.kill(*c.process)

    by_wave, seen, snapshots = (
        collections.defaultdict(dict),
        collections.defaultdict(list),
        collections.defaultdict(list),
    )
    for receipt, body in batches:
        by_wave[receipt["wave"]][receipt["index"]] = body["updates"]
    for name, frames in list(sinks.items()):
        odd.extend(
            ("order", name, a["wave"], b["wave"]) for a, b in itertools.pairwise(frames) if b["wave"] != a["wave"] + 1
        )
        for frame in frames:
            seen[frame["wave"]].append((name, frame))
    for read in reads:
        snapshots[read["wave"]].append(read)
    model, version, wrong = Model(graphs[0]), 0, []
    differences = lambda a, b: {name: (a.get(name), b.get(name)) for name in {*a, *b} if a.get(name) != b.get(name)}

    def some(values):
        part = {}
        for name, value in values.items():
            if name == "s/0" or name.startswith("r/1"):
                if is_error(value):
                    value = {
                        field: {k: v for k, v in it.items() if k in ["1", "2", "3"]} if field != "error" else it
                        for field, it in value.items()
                    }
                part.update({name: value} if value != {"changed": {}} else {})
        return part

    erratic = {}
    for frame in list(sinks["all"]):
        wave, graph = frame["wave"], None
        news = take_erratic(frame["values"])
        erratic |= news
        others = [take_erratic(got["values"]) for name, got in seen[wave] if name not in ("all", "some")]
        unequal = [differences(news, it) for it in others] + [
            differences({name: erratic.get(name, 0) for name in it}, it)
            for it in [take_erratic(read["values"]) for read in snapshots[wave]]
        ]
        wrong.extend((wave, "erratic", it) for it in [unkept_sums(erratic), *unequal] if it)
        if f"v/{version + 1}" in frame["values"]:
            version += 1
            graph = graphs[version]
            if version in changes and changes[version]["wave"] != wave and changes[version]["plan"]["added"]:
                odd.append(("the wave of a change", version, wave, changes[version]["wave"]))
        values, removed = model.step(
            frame["time_ms"], [u for _, it in sorted(by_wave[wave].items()) for u in it], graph
        )
        for name, got in seen[wave]:
            expected, gone = (
                (some(values), [n for n in removed if n.startswith("r/1")]) if name == "some" else (values, removed)
            )
            if (expected, gone) != (got["values"], sorted(got.get("removed", []))):
                wrong.append(
                    (
                        wave,
                        bool(graph),
                        name,
                        [
                            (
                                n,
                                it,
                                model.graph.get(n),
                                [model.graph[i] for i in model.graph.get(n, {}).get("inputs", ())],
                            )
                            for n, it in differences(expected, got["values"]).items()
                        ],
                        gone,
                        got.get("removed"),
                    )
                )
        for read in snapshots[wave]:
            if different := differences({name: model.snapshot(name) for name in model.graph}, read["values"]):
                wrong.append((wave, bool(graph), "read", different))
        if len(wrong) > 3:
            break
    print(
        f"seed {SEED} {FLAGS}: waves {len(sinks['all'])} frames {sum(map(len, sinks.values()))} batches {len(batches)} refused {len(refused)}",
        f"changes {len(changes)} recuts {recuts} quarantined {quarantines} reads {len(reads)} faults {sum(faults.values())} metered {erratic.get('u/mixed/all')} wrong {len(wrong)} odd {len(odd)}",
    )
    for line in wrong[:4] + odd[:5]:
        print("  ", str(line)[:900])
    return len(wrong + odd)


main(test)
