#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Meters leave `a` at 500,090 and rise by 10 to 502,090, which is beyond the reach, while no register has them. Then `b` gets them.
# `undated` then sends 1, 2 and the true dial. `dated` stands still for eight readings before the connect and one after it, and does the same.
# `stale` is undated, and sends one old value again. `all_*` reads a twin all the time. In the control `a` never had the meters.
from lib import *


def test() -> int:
    vacancy, good = list(range(500_100, 502_091, 10)), [502_100, 502_110, 502_120, 502_130]
    meters = {
        "undated": (vacancy, [1, 2, *good]),
        "dated": (vacancy + [502_090] * 8, [502_090, 1, 2, *good]),
        "stale": (vacancy, [500_500, *good]),
    }
    of = lambda who, has: [reactor(f"{who}_{name}", "register", ["other", *[name] * has]) for name in meters]
    twins = [reactor(f"all_{name}", "register", [f"twin_{name}"]) for name in meters]
    names = ["other", *meters, *[f"twin_{name}" for name in meters]]
    c = Cluster([source(name) for name in names], of("a", not CONTROL) + of("b", 0) + twins, nodes=1)
    at_ms = int(time.time() * 1000) - 720_000_000

    def send(name: str, dials: list) -> None:
        nonlocal at_ms
        for dial in dials:
            at_ms += 900_000 * (name == "dated")
            c.write(*[(it, dial, 0, *[at_ms] * (name == "dated")) for it in (name, f"twin_{name}")])

    for name in meters:
        send(name, range(500_000, 500_091, 10))
    c.must_edit_at(at_ms, ["dated"], of("a", 0))
    for name, (between, _) in meters.items():
        send(name, between)
    c.must_edit_at(at_ms, ["dated"], of("b", 1))
    before = c.read("all_*")
    for name, (_, after) in meters.items():
        send(name, after)
    shown = c.read("b_*,all_*")
    expected = {name: shown[f"all_{name}"] - before[f"all_{name}"] for name in meters}
    got = {name: shown[f"b_{name}"] for name in meters}
    return judge("what the new registers count", expected, got)


main(test)
