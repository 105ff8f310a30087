#!/usr/bin/env python3
# Needs the standard program, and WAVEFRONT_7880328. Usage: SCRIPT PROGRAM [--control]
# 7880328 moves a meter from one bill to another. After the upgrade, a reading from before the move is corrected.
# With --price it gives the bill another price instead, and the former one is corrected. The control runs PROGRAM all the time.
# Also: --price
from lib import *


def test() -> int:
    program, at_ms = os.path.abspath(sys.argv[1]), int(time.time() * 1000) - 3_600_000
    sys.argv[1] = program if CONTROL else os.environ["WAVEFRONT_7880328"]
    bill = lambda name, *inputs: reactor(name, "bill", inputs)
    sources = [source("spot"), source("fixed", initial=30), source("meter"), source("other")]
    c = Cluster(sources, [bill("a", "spot", "other", "meter"), bill("b", "spot", "other")], nodes=1)
    c.write(("spot", 20, 0, at_ms), ("meter", 1000, 0, at_ms))
    if "--price" in sys.argv:
        edit, correction = [bill("a", "fixed", "other", "meter")], ("spot", 2, 0, at_ms)
    else:
        edit, correction = [bill("a", "spot", "other"), bill("b", "spot", "other", "meter")], ("meter", 100, 0, at_ms)
    c.must_edit(reactors=edit)
    c.kill(0)
    c.program = program
    c.start(0)
    c.ready()
    c.write(correction)
    return judge("the bills", {"a": 2000, "b": 0}, c.read("a,b"))


main(test)
