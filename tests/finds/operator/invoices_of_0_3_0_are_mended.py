"""0.3.0 priced and booked a dial's rise at its end. Its invoices must outlast an upgrade or a restore as they were,
until one changes or the changelog's edit mends it.

Usage: invoices_of_0_3_0_are_mended.py PROGRAM [--control]. Needs the program of 0.3.0 in WAVEFRONT_0_3_0.
The control founds the cluster on PROGRAM, whose invoices are right from the start.
With --edited, 0.3.0 has also changed the graph, so a correction only adds its own cost.
"""
# Also: --edited

from lib import *

HOUR, DAY, DAYS = 3_600_000, 86_400_000, 4
START = (now_ms() // DAY - DAYS - 1) * DAY
GRAPH = {
    "sources": [{"name": "dial"}],
    "reactors": [
        reactor("price", "tariff", [], zone="UTC", price=10, rates=[{"from": "22:00", "to": "06:00", "price": 4}]),
        reactor("used", "register", ["dial"]),
        reactor("bill", "bill", ["price", "used"]),
        reactor("invoice", "close", ["bill"], zone="UTC", period="day"),
    ],
}


def amounts(dial: list[int], is_at_its_end: bool) -> dict[int, int]:
    """By day. `dial` has a reading for each hour."""
    days = dict.fromkeys(range(DAYS + 1), 0)
    for hour, (before, after) in enumerate(itertools.pairwise(dial), is_at_its_end):
        days[hour // 24] += (after - before) * (10 if 6 <= hour % 24 < 22 else 4)
    return days


def stated(cluster: Cluster, seq: int, first_wave: int) -> dict[int, int]:
    """The latest statement of each day, from those since that wave. One period closes in each wave."""
    last_wave = max(cluster.write("idle", seq * 10 + n)["wave"] for n in range(-9, 1))
    shown = (cluster.read("invoice", f"&wave={wave}")["invoice"] for wave in range(first_wave, last_wave + 1))
    return {(it["start_ms"] - START) // DAY: it["amount"] for it in shown if 0 <= it["start_ms"] - START <= DAYS * DAY}


def test(program: str, control: bool) -> str | None:
    dial = list(itertools.accumulate([50_000, *(100 + 7 * hour for hour in range(24 * DAYS))]))
    reading = lambda hour, shown: {"source": "dial", "value": shown, "at_ms": START + hour * HOUR}
    cluster = Cluster(program if control else release("0.3.0"), 3).found(GRAPH)
    first_wave = cluster.write("w", 1, *itertools.starmap(reading, enumerate(dial)))["wave"]
    old = dict.fromkeys(range(DAYS + 1), 0) | stated(cluster, 1, first_wave)
    if old != amounts(dial, not control):
        raise CannotRun(f"the first statements are {old}")
    if is_edited := "--edited" in sys.argv:
        edit(cluster, reactor("later", "register", ["dial"]))
    upgrade(cluster, program)
    dial[24 * DAYS - 2] += 5
    right, bill = amounts(dial, False), sum(old.values()) + 5 * (10 - 4)
    corrected = old | {DAYS - 1: old[DAYS - 1] + 5 * (10 - 4) if is_edited else right[DAYS - 1]}
    for case, each in {"upgraded": cluster, "restored": restored(cluster, program)}.items():
        since = first_wave if each is cluster else each.ask("GET", "/v1/read?signals=bill")[1]["wave"]
        if (got := old | stated(each, 2, since)) != old:
            return f"{case}: the statements have changed from {old} to {got}"
        each.write("w", 2, reading(24 * DAYS - 2, dial[24 * DAYS - 2]))
        if (got := old | stated(each, 3, since)) != corrected:
            return f"{case}: after a correction, expected {corrected}, got {got}"
        code, text = each.command("edit", "--from", str(START + DAY))
        print(text)
        if code or (got := old | stated(each, 4, since)) != right | {0: old[0]}:
            return f"{case}: after the edit, all but the first day should be as in {right}; got {got}"
        if wrong := differences({"bill": bill}, **{case: each.read("bill")}):
            return wrong
    return None


main(test)
