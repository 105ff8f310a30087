"""The graph in each of its versions, and the traffic for it."""

import random
from dataclasses import dataclass

from . import readings
from .record import Json, Update

METERS = [f"in/tx/{number}" for number in range(96)]
FEEDERS = 12
ON_THE_CLOCK = ("grid/window", "own/silent", "metered/window", "metered/peak", "metered/today")
"""These change without any update."""
IMPORTED = ("file", "dated", "alarmed")
"""Each has a source `NAME/meter` that only imports write, with `NAME/count` and `NAME/chain`.
An alarm reads the last."""
PAD_GROUP = 10
BOOK_SOURCES = [f"book/in/{number}" for number in range(4)]
BOOKS = [f"book/out/{number}" for number in range(6)]


@dataclass(frozen=True)
class Load:
    """What a case adds to the usual graph and traffic."""

    padding: int = 0
    """Further sources. Only `writers.to_padding` uses them, so most of the graph lies untouched on most nodes."""
    flood: bool = False
    """Spells of more work than the cluster can do, and batches of over `bulky_block_bytes`."""
    books: bool = False
    """Large tables with keyed outputs, many writers' names, and a crowd of sinks."""

    def graph(self, version: int) -> Json:
        spec = graph(version)
        spec["sources"] += [{"name": f"pad/in/{number}", "merge": "sum"} for number in range(self.padding)]
        if self.padding:
            random.Random(version).shuffle(spec["sources"])
        for group in range(self.padding // PAD_GROUP):
            inputs = [f"pad/in/{group * PAD_GROUP + at}" for at in range(PAD_GROUP)]
            spec["reactors"].append({"name": f"pad/total/{group}", "kind": "total", "inputs": inputs})
        if self.books:
            spec["sources"] += [{"name": name} for name in BOOK_SOURCES]
            spec["reactors"] += [*books(version), {"name": "book/count", "kind": "count", "inputs": BOOK_SOURCES}]
        return spec

    def edit(self, version: int) -> Json:
        """What leads to this version from the one before."""
        old, new = self.graph(version - 1), self.graph(version)
        before = {spec["name"]: spec for spec in old["sources"] + old["reactors"]}
        edit: Json = {"sources": [], "reactors": [], "retune": []}
        for part in ("sources", "reactors"):
            for spec in new[part]:
                if (was := before.pop(spec["name"], {})) == spec:
                    continue
                if was | {"params": spec.get("params")} == spec:
                    edit["retune"].append({"name": spec["name"], "params": spec["params"]})
                else:
                    edit[part].append(spec)
        return edit | {"remove": list(before)}

    @property
    def modelled(self) -> str:
        """The patterns of all signals but the padding and the books."""
        spec = graph(0)
        tops = {signal["name"].partition("/")[0] + "*" for signal in spec["sources"] + spec["reactors"]}
        return ",".join(sorted(tops)) if self.padding or self.books else "*"


def graph(version: int) -> Json:
    """Each version rewires, retunes, adds and removes. The third migrates, and `version` shows which is in force."""
    sources: list[Json] = [{"name": f"a-spare/{version}", "initial": version}]
    sources += [{"name": name, "merge": ("sum_by_key", "sum", "last")[at % 3]} for at, name in enumerate(METERS)]
    sources += [
        {"name": name}
        for name in ("in/pulse", "in/huge", "in/poison", "in/whim", "in/toil", "in/bulk", "brief/meter", "zero")
    ]
    # In a wide graph the default is less than the three days of an export.
    sources += [{"name": f"{series}/meter", "remember": 100} for series in IMPORTED]
    reactors: list[Json] = []

    def add(name: str, kind: str, inputs: list[str], **params: object) -> str:
        reactors.append({"name": name, "kind": kind, "inputs": inputs} | ({"params": params} if params else {}))
        return name

    loads, chains = [], []
    for feeder in range(FEEDERS):
        own = METERS[feeder * 8 : feeder * 8 + 8]
        # Each feeder's first meter moves on with every version, which must never show in the grid's sum.
        load = add(f"feeder/{feeder}/load", "sum", [METERS[(feeder + version) % FEEDERS * 8], *own[1:]])
        add(f"feeder/{feeder}/alarm", "threshold", [load], on_above=1000 + 50 * version, off_below=-1000)
        chains.append(add(f"feeder/{feeder}/chain", "chain_v2" if version >= 2 and feeder % 2 else "chain", own))
        price = add(f"feeder/{feeder}/fragile", "fragile", [chains[-1]])
        add(f"feeder/{feeder}/bill", "bill", [price, *own])
        loads.append(load)
    by_feeders, by_meters = add("grid/load", "sum", loads), add("grid/direct", "sum", METERS)
    imbalance = add("grid/imbalance", "linear", [by_feeders, by_meters], weights=[1, -1])
    add("grid/glitches", "count", [imbalance])
    add("grid/count", "count", METERS)
    add("grid/total", "total", METERS)
    add("grid/window", "window", METERS[:16], ms=700)
    add("grid/digest", "digest", [by_feeders, *chains])
    add("grid/spread", "linear", [add("grid/max", "max", loads), add("grid/min", "min", loads)], weights=[1, -1])
    doubled = add("huge/doubled", "linear", ["in/huge", by_meters], weights=[6, 1], divisor=3)
    add("huge/alarm", "threshold", [doubled], on_above=2**61, off_below=-(2**61))
    add("own/chain", "chain", [*chains, by_meters])
    add("own/silent", "silent", ["in/pulse"])
    add("own/after-fragile", "sum", ["feeder/0/fragile", by_meters])
    add("own/after-stuck", "sum", [add("own/stuck", "stuck", ["in/poison"]), "zero"])
    add("own/after-fickle", "sum", [add("own/fickle", "fickle", ["in/whim"]), "zero"])
    add("own/after-slow", "sum", [add("own/slow", "slow", ["in/toil"]), by_meters])
    add("bulk/chain", "chain", ["in/bulk"])
    for series in (*IMPORTED, "brief"):
        add(f"{series}/count", "count", [f"{series}/meter"])
        add(f"{series}/chain", "chain", [f"{series}/meter"])
    add("alarmed/alarm", "threshold", ["alarmed/meter"], on_above=600_000, off_below=400_000)
    add("version", "linear", ["zero"], weights=[1], offset=version)
    for recent in range(max(0, version - 1), version + 1):
        add(f"extra/{recent}/total", "total", METERS[recent % 7 :: 7])
        add(f"extra/{recent}/max", "max", loads[:3])
    return {"sources": sources + readings.SOURCES, "reactors": reactors + readings.REACTORS}


def books(version: int) -> list[Json]:
    """Every other one reads other sources in each version, so that states move between cells."""
    return [
        {
            "name": name,
            "kind": "book" if at < 4 else "total_by_key",
            "inputs": [BOOK_SOURCES[(at + step + at % 2 * version) % 4] for step in range(1 + at % 2)],
        }
        for at, name in enumerate(BOOKS)
    ]


def batch(rng: random.Random, size: int) -> list[Update]:
    updates = [(rng.choice(METERS), rng.randrange(5), rng.randint(-500, 500)) for _ in range(rng.randint(1, size))]
    if rng.random() < 0.01:
        updates.append(("in/pulse", 0, 1))
    if rng.random() < 0.05:
        updates.append(("in/huge", 0, rng.randrange(-(2**63), 2**63)))
    return updates
