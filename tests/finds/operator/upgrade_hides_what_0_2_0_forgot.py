"""After an upgrade or a restore, three reactors show a wrong number where 0.2.0 kept too little to tell the right one.

A `so_far` was rewired to an input that shows an error, a bill's amounts had cost nothing, and a bill is added for a retuned price.
Usage: upgrade_hides_what_0_2_0_forgot.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

ZONES = [f"spot/{n}" for n in range(15)]


def edit(cluster: Cluster, *reactors: dict) -> None:
    code, answer = cluster.ask("POST", "/v1/graph", {"edit": {"reactors": list(reactors)}})
    if code != 200:
        raise CannotRun(f"an edit got {code} {answer}")


def test(program: str, control: bool) -> str | None:
    def changing(total: str, rate: int) -> list[dict]:
        year = reactor("year", "so_far", [total], zone="UTC", period="year")
        return [year, reactor("rate", "tariff", [], zone="UTC", price=rate)]

    sources = [{"name": name} for name in [*ZONES, "free", "late", "old"]] + [{"name": "new", "starts_empty": True}]
    reactors = [
        reactor("high", "max", ZONES),
        reactor("low", "min", ZONES),
        reactor("price", "linear", ["high", "low"], weights=[1, 1], divisor=2),
        reactor("bill", "bill", ["price", "free"]),
        reactor("sum", "sum", ["new"]),
    ]
    graph = {"sources": sources, "reactors": reactors + changing("old", 10)}
    cluster, at_ms = Cluster(program if control else release("0.2.0"), 3).found(graph), now_ms() - 3_600_000
    cluster.write("w", 1, {"source": "old", "value": 1000}, {"source": "free", "value": 5})
    edit(cluster, *changing("sum", 30))
    upgrade(cluster, program)
    got = {}
    for case, each in {"upgraded": cluster, "restored": restored(cluster, program)}.items():
        edit(each, reactor("later", "bill", ["rate", "late"]), reactor("timely", "bill", ["rate", "old"]))
        prices = [{"source": zone, "value": 40, "at_ms": at_ms} for zone in ZONES]
        amounts = [{"source": "late", "value": 1, "at_ms": at_ms}, {"source": "old", "value": 1, "at_ms": now_ms()}]
        each.write("w", 2, {"source": "new", "value": 3}, *prices, *amounts)
        got[case] = each.read("year,bill,later,timely")
    print(got)
    right = {"year": 1000, "bill": 200, "later": 10}
    for values in got.values():
        values.update({name: it for name, it in right.items() if "unknown" in str(values[name]) and not control})
    return differences({**right, "timely": 30}, **got)


main(test)
