"""After an upgrade or a restore, a bill whose price is a diamond ignores a corrected price.

Usage: upgraded_bill_ignores_a_corrected_diamond.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

HOUR = 3_600_000
ZONES = [f"spot/{n}" for n in range(15)]


def diamond(name: str, zones: list[str]) -> list[dict]:
    return [
        reactor(f"{name}/high", "max", zones),
        reactor(f"{name}/low", "min", zones),
        reactor(f"{name}/price", "linear", [f"{name}/high", f"{name}/low"], weights=[1, 1], divisor=2),
        reactor(f"{name}/before", "bill", [f"{name}/price", "before"]),
        reactor(f"{name}/after", "bill", [f"{name}/price", "after"]),
    ]


def test(program: str, control: bool) -> str | None:
    sources = [{"name": name} for name in [*ZONES, "before", "after"]]
    graph = {"sources": sources, "reactors": diamond("small", ZONES[:2]) + diamond("large", ZONES)}
    cluster = Cluster(program if control else release("0.2.0"), 3).found(graph)
    at_ms = now_ms() - HOUR

    def price(value: int) -> list[dict]:
        return [{"source": zone, "value": value, "at_ms": at_ms} for zone in ZONES]

    cluster.write("w", 1, *price(10))
    reading = {"value": 5, "at_ms": now_ms()}
    cluster.write("w", 2, {"source": "before", **reading})
    upgrade(cluster, program)
    copy = restored(cluster, program)
    for each in (cluster, copy):
        each.write("w", 3, {"source": "after", **reading})
        each.write("w", 4, *price(40))
    expected = {f"{size}/{when}": 200 for size in ("small", "large") for when in ("before", "after")}
    got = {"upgraded": cluster.read(), "restored": copy.read()}
    if not control and all("fallback_price" in str(values["large/before"]) for values in got.values()):
        # 0.2.0 kept no amounts for that price, so no number would be right.
        del expected["large/before"]
    return differences(expected, **got)


main(test)
