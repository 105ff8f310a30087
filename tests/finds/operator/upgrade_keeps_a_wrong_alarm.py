"""An alarm that 0.2.0 did not run after a rewiring stays wrong after an upgrade or a restore.

Usage: upgrade_keeps_a_wrong_alarm.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

PAIRS = [(a, b) for a in range(10) for b in range(10) if a != b]


def reactors(side: int) -> list[dict]:
    """For each pair of sources, a sum and an alarm that read one of the two."""
    made = []
    for a, b in PAIRS:
        inputs, limit = [f"tx/{(a, b)[side]}/kw"], 50 * (a + b)
        made.append(reactor(f"load/{a}/{b}", "sum", inputs))
        made.append(reactor(f"alarm/{a}/{b}", "threshold", inputs, on_above=limit, off_below=limit))
    return made


def test(program: str, control: bool) -> str | None:
    sources = [{"name": f"tx/{n}/kw", "merge": ["last", "sum", "sum_by_key"][n % 3]} for n in range(10)]
    cluster = Cluster(program if control else release("0.2.0"), 3)
    cluster.found({"sources": sources, "reactors": reactors(0)})
    cluster.write("w", 1, *[{"source": f"tx/{n}/kw", "value": 100 * n} for n in range(10)])
    edit(cluster, *reactors(1))
    expected = {f"load/{a}/{b}": 100 * b for a, b in PAIRS} | {f"alarm/{a}/{b}": b > a for a, b in PAIRS}
    wave = cluster.write("w", 2)["wave"]
    before = cluster.read(more=f"&wave={wave}")
    if not control and not differences(expected, before=before):
        raise CannotRun("0.2.0 ran every reactor")
    upgrade(cluster, program)
    copy = restored(cluster, program)
    for each in (cluster, copy):
        each.write("w", 3)
    past = differences(before, past=cluster.read(more=f"&wave={wave}"))
    return past or differences(expected, upgraded=cluster.read(), restored=copy.read())


main(test)
