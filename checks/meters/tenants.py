"""SimBench's loads as dials, billed by time of use through swaps, moves, a back-dated plan and the leader's death."""

import csv
import io
import json
import os
import random
import signal
import subprocess
import urllib.request
import zipfile
from datetime import datetime
from fractions import Fraction
from itertools import accumulate, pairwise
from pathlib import Path
from zoneinfo import ZoneInfo

from wavefront import Client, Update

from .simbench import DATA
from .site import Json, Site, reactor

ZONE = ZoneInfo("Europe/Berlin")
QUARTER_MS, DAY_MS = 900_000, 86_400_000
# The clocks go back in this month.
START_MS, END_MS = (int(datetime(2016, month, 1, tzinfo=ZONE).timestamp()) * 1000 for month in (10, 11))
SWAP_MS, MOVE_MS, PLAN_MS = START_MS + 12 * DAY_MS, START_MS + 20 * DAY_MS + 26_580_000, END_MS - 25 * DAY_MS
SWAPPED, MOVED, REPLANNED = range(4), range(2, 7), range(0, 13, 2)
# The price by day, the price by night, and the hours between which it is day.
PLANS = {"plan/old": (31, 17, 6, 22), "plan/new": (43, 11, 16, 20)}

Dial = list[tuple[int, int]]


def quarter_hours_wh(packages: Path) -> list[list[int]]:
    with zipfile.ZipFile(packages / "simbench-1.6.3-py3-none-any.whl") as wheel:
        loads, rows = (
            list(csv.DictReader(io.StringIO(wheel.read(f"{DATA}/{name}.csv").decode()), delimiter=";"))
            for name in ("Load", "LoadProfile")
        )
    rows = [row for row in rows if row["time"][3:5] == "10"]
    return [
        [round(Fraction(load["pLoad"]) * Fraction(row[load["profile"] + "_pload"]) * 250_000) for row in rows]
        for load in loads
        if load["subnet"] == "LV1.101"
    ]


def read_dials(number: int, used: list[int], draws: random.Random) -> dict[str, Dial]:
    """A tenth of the readings never come. A new meter starts at 1,000."""
    shown = dict(zip(range(START_MS, END_MS + 1, QUARTER_MS), accumulate(used, initial=4_000_000), strict=True))
    kept = [(at, wh) for at, wh in shown.items() if at in (START_MS, SWAP_MS, END_MS) or draws.random() < 0.9]
    if number not in SWAPPED:
        return {f"dial/{number}": kept}
    return {
        f"dial/{number}": [(at, wh) for at, wh in kept if at <= SWAP_MS],
        f"new/{number}": [(at, wh - shown[SWAP_MS] + 1000) for at, wh in kept if at >= SWAP_MS],
    }


def charge(bills: dict[str, int], number: int, dial: Dial) -> None:
    for (begin, low), (end, high) in pairwise(dial):
        cuts = sorted({*range(begin, end + 1, QUARTER_MS), *[MOVE_MS] * (begin < MOVE_MS < end)})
        for start, stop in pairwise(cuts):
            before, after = ((high - low) * (at - begin) // (end - begin) for at in (start, stop))
            payer = "next" if number in MOVED and start >= MOVE_MS else "first"
            is_replanned = payer == "first" and number in REPLANNED and start >= PLAN_MS
            day, night, first, last = PLANS["plan/new" if is_replanned else "plan/old"]
            price = day if first <= datetime.fromtimestamp(start // 1000, ZONE).hour < last else night
            bills[f"{payer}/{number}"] += (after - before) * price


def graph(count: int) -> tuple[list[Json], list[Json]]:
    sources = ["nothing", *(f"dial/{n}" for n in range(count)), *(f"new/{n}" for n in SWAPPED)]
    reactors = []
    for name, (day, night, first, last) in PLANS.items():
        rate = {"from": f"{first:02}:00", "to": f"{last:02}:00", "price": day}
        reactors.append(reactor(name, "tariff", [], zone=ZONE.key, price=night, rates=[rate]))
    for number in range(count):
        reactors.append(reactor(f"used/{number}", "register", [f"dial/{number}"]))
        for name, meters in ((f"first/{number}", [f"used/{number}"]), (f"next/{number}", [])):
            reactors.append(reactor(name, "bill", ["plan/old", "nothing", *meters]))
            reactors.append(reactor(f"invoice/{name}", "close", [name], zone=ZONE.key, period="month"))
    return [{"name": name} for name in sources], reactors


def edits() -> list[str]:
    swaps = [f"--replace dial/{n} new/{n} used/{n} --from {SWAP_MS}" for n in SWAPPED]
    moves = [f"--disconnect used/{n} first/{n} --connect used/{n} next/{n} --from {MOVE_MS}" for n in MOVED]
    plans = [f"--replace plan/old plan/new first/{n} --from {PLAN_MS}" for n in REPLANNED]
    return swaps + moves + plans


def kill_leader(nodes: list[Json]) -> None:
    with urllib.request.urlopen(f"http://{nodes[0]['http']}/v1/status") as answer:
        leader = json.load(answer)["leader"]
    os.kill(next(node["pid"] for node in nodes if node["name"] == leader), signal.SIGKILL)


def month(site: Site, packages: Path) -> None:
    """The readings come in any order, between the edits."""
    draws = random.Random(1)
    dials = [read_dials(number, used, draws) for number, used in enumerate(quarter_hours_wh(packages))]
    bills = {f"{payer}/{number}": 0 for payer in ("first", "next") for number in range(len(dials))}
    updates = []
    for number, own in enumerate(dials):
        for name, dial in own.items():
            charge(bills, number, dial)
            updates += [Update(name, wh, at_ms=at) for at, wh in dial]
    draws.shuffle(updates)

    site.start(*graph(len(dials)))
    nodes = json.loads((site.folder / "cluster.json").read_text())["nodes"]
    client = Client([node["http"] for node in nodes])
    writer, steps = client.writer(), edits()
    for step, flags in enumerate(steps):
        command = [nodes[0]["command"][0], "edit", *flags.split(), "--dir", str(site.folder)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as editor:
            if step == len(steps) - 3:
                kill_leader(nodes)
            writer.write(updates[step :: len(steps)])
        # An edit whose answer was lost with the leader is sent again.
        if editor.returncode:
            subprocess.run(command, check=True)

    values = client.read("*").values
    site.expect("the bills", {name: values[name] for name in bills}, bills)
    invoices = {name: it["amount"] for name in bills if isinstance(it := values[f"invoice/{name}"], dict)}
    site.expect("whether the invoices have the same", invoices == bills, True)
