#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# Reactors with an `Updates` list count the inputs for which `is_missing()` holds. Every source has `starts_empty`, and
# is then written. In the control the list is `Inputs`.
from lib import *


def test():
    kind = "unheard_values" if CONTROL else "unheard"
    c = Cluster(
        [source(f"meter/{n}", starts_empty=True) for n in range(6)],
        [
            reactor(f"{name}/{n}", it, [f"meter/{n}"])
            for n in range(6)
            for name, it in {"unheard": kind, "sum": "sum"}.items()
        ],
    )
    for value in (10, 20):
        c.write(*[(f"meter/{n}", value) for n in range(6)])
    seen = c.must("GET", "/v1/read?signals=*")
    counts = lambda values: [values[f"unheard/{n}"] for n in range(6)]
    return judge("the missing inputs, once all are written", [0] * 6, counts(seen["values"])) + judge(
        f"wave {seen['wave']}, read again", counts(seen["values"]), counts(c.read(wave=seen["wave"]))
    )


main(test)
