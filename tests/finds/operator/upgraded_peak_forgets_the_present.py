"""After an upgrade or a restore, a `peak` for ever that is given `ms` shows 0, just after an update of 500.

Usage: upgraded_peak_forgets_the_present.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

from lib import *

SPAN_S = 15


def test(program: str, control: bool) -> str | None:
    graph = {"sources": [{"name": "kw"}], "reactors": [reactor("peak", "peak", ["kw"])]}
    cluster = Cluster(program if control else release("0.2.0"), 3).found(graph)
    cluster.write("w", 1, {"source": "kw", "value": 900})
    time.sleep(SPAN_S)
    cluster.write("w", 2, {"source": "kw", "value": 500})
    written = time.time()
    upgrade(cluster, program)
    for case, each in [("upgraded", cluster), ("restored", restored(cluster, program))]:
        edit(each, reactor("peak", "peak", ["kw"], ms=SPAN_S * 1000))
        peak = each.read()["peak"]
        if peak != 500 and "unknown" not in str(peak) and time.time() < written + SPAN_S - 1:
            return f"{case}: expected 500, or an error that says that it is unknown; got {peak}"
    return None


main(test)
