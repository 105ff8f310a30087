#!/usr/bin/env python3
# Needs the standard program, and WAVEFRONT_0_2_0. Usage: SCRIPT PROGRAM [--control]
# 0.2.0 moves a meter from one bill to another, and keeps no date of that. So after the upgrade a correction from before the move
# must be set aside, and one from after it count once an edit's date says that the graph held by then. With --price it gives the bill
# another price instead, and the former one is corrected. The control runs PROGRAM all the time, and counts both.
# Also: --price
from lib import *


def test() -> int:
    program, at_ms = os.path.abspath(sys.argv[1]), int(time.time() * 1000) - 3_600_000
    sys.argv[1] = program if CONTROL else os.environ["WAVEFRONT_0_2_0"]
    bill = lambda name, *inputs: reactor(name, "bill", inputs)
    sources = [source("spot"), source("fixed", initial=30), source("meter"), source("other")]
    c = Cluster(sources, [bill("a", "spot", "other", "meter"), bill("b", "spot", "other")], nodes=1)
    c.write(("spot", 20, 0, at_ms), ("meter", 1000, 0, at_ms))
    if "--price" in sys.argv:
        edit, correction, later = [bill("a", "fixed", "other", "meter")], ("spot", 2, 0, at_ms), (90, 0)
    else:
        edit = [bill("a", "spot", "other"), bill("b", "spot", "other", "meter")]
        correction, later = ("meter", 100, 0, at_ms), (0, 60)
    c.must_edit(reactors=edit)
    edited_ms = c.write()["time_ms"] + 1
    c.write(("meter", 1, 0, edited_ms))
    c.kill(0)
    c.program = program
    c.start(0)
    c.ready()
    c.must_edit(from_ms=edited_ms)
    c.write(correction, ("meter", 3, 0, edited_ms))
    signals = c.must("GET", "/v1/set-aside")["signals"]
    listed = [(signal["name"], it["value"], it["cause"]) for signal in signals for it in signal["readings"]]
    first, aside = (2000, []) if CONTROL else (20_000, [(*correction[:2], "forgotten")])
    expected = {"a": first + later[0], "b": later[1]}, aside
    return judge("the bills, and what is set aside", expected, (c.read("a,b"), listed))


main(test)
