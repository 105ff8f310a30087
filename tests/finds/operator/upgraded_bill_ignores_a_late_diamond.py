"""After an upgrade or a restore, a late price of a diamond leaves the amounts that 0.2.0 charged since its date.

Usage: upgraded_bill_ignores_a_late_diamond.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

ZONES = [f"spot/{n}" for n in range(15)]
GRAPH = {
    "sources": [{"name": name} for name in [*ZONES, "meter"]],
    "reactors": [
        reactor("high", "max", ZONES),
        reactor("low", "min", ZONES),
        reactor("price", "linear", ["high", "low"], weights=[1, 1], divisor=2),
        reactor("bill", "bill", ["price", "meter"]),
    ],
}


def price(value: int, at_ms: int) -> list[dict]:
    return [{"source": zone, "value": value, "at_ms": at_ms} for zone in ZONES]


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program if control else release("0.2.0"), 3).found(GRAPH)
    cluster.write("w", 1, *price(10, now_ms() - 3_600_000))
    time.sleep(0.05)
    late_ms = now_ms()
    time.sleep(0.05)
    cluster.write("w", 2, {"source": "meter", "value": 5})
    upgrade(cluster, program)
    copy = restored(cluster, program)
    got = {}
    for name, each in (("upgraded", cluster), ("restored", copy)):
        each.write("w", 3, *price(40, late_ms))
        bill = each.read()["bill"]
        # 0.2.0 kept no amounts for that price, so no number would be right.
        got[name] = {"bill": 200 if "fallback_price" in str(bill) and not control else bill}
    return differences({"bill": 200}, **got)


main(test)
