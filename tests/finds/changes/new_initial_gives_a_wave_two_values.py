#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# Deterministic reactors count their runs, and read `Updates` of sources. An edit changes the sources' `initial`. A past
# read of a wave must give what the read of that wave gave, and a sink must be able to resume from before the edit.
# The control's edit changes `remember` instead.
from lib import *


def test():
    sources = lambda **more: [source(f"meter/{n}", merge="sum", **more) for n in range(6)]
    c = Cluster(sources(), [reactor(f"{kind}/{n}", kind, [f"meter/{n}"]) for n in range(6) for kind in ("runs", "sum")])
    written = c.write(*[(f"meter/{n}", 10) for n in range(6)])["wave"]
    c.must("POST", "/v1/sinks/billing/commit", {"wave": written})
    c.must_edit(sources=sources(remember=99) if CONTROL else sources(initial=5))
    seen = c.must("GET", "/v1/read?signals=*")
    runs = lambda values: [values[f"runs/{n}"] for n in range(6)]
    bugs = judge(f"wave {seen['wave']}, read again", runs(seen["values"]), runs(c.read(wave=seen["wave"])))
    c.must_edit(sources=[source("other")])  # It makes a checkpoint.
    time.sleep(1)
    first = next(c.frames(0, "signals=*&sink=billing&empty=true"))
    return bugs + judge("the named sink's next wave", written + 1, first.get("wave", first))


main(test)
