"""After an upgrade or a restore, a retuned `energy` or `register` counts its earlier readings by the new params.

Usage: upgraded_meters_miscount_after_a_retune.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

HOUR = 3_600_000


def reactors(interval_ms: int, gap_ms: int, rollover: int) -> list[dict]:
    return [
        reactor("by_interval", "energy", ["kw"], interval_ms=interval_ms),
        reactor("by_gap", "energy", ["held"], gap_ms=gap_ms),
        reactor("used", "register", ["dial"], rollover=rollover),
    ]


def test(program: str, control: bool) -> str | None:
    start_ms = now_ms() - 5 * HOUR

    def reading(source: str, hour: int, value: int) -> dict:
        return {"source": source, "value": value, "at_ms": start_ms + hour * HOUR}

    sources = [{"name": name} for name in ("kw", "held", "dial")]
    cluster = Cluster(program if control else release("0.2.0"), 3)
    cluster.found({"sources": sources, "reactors": reactors(HOUR, HOUR, 1000)})
    dial = [reading("dial", hour, shows) for hour, shows in enumerate([970, 990, 10, 30])]
    cluster.write("w", 1, reading("kw", 0, 8), reading("held", 0, 8), *dial)
    upgrade(cluster, program)
    copy = restored(cluster, program)
    for each in (cluster, copy):
        edit(each, *reactors(HOUR // 4, HOUR // 4, 100_000))
        each.write("w", 2, reading("kw", 0, 0), {"source": "held", "value": 0}, reading("dial", 3, 35))
    return differences({"by_interval": 0, "by_gap": 8, "used": 65}, upgraded=cluster.read(), restored=copy.read())


main(test)
