#!/usr/bin/env python3
# Needs the standard program, and WAVEFRONT_7880328. Usage: SCRIPT PROGRAM [--control]
# 7880328 moves a meter from one bill to another, and keeps no date of that. So after the upgrade a correction from before the move
# must be set aside, until dated edits have told who had the meter. With --price it gives the bill another price instead, and the
# former one is corrected. The control runs PROGRAM all the time.
# Also: --price
from lib import *


def test() -> int:
    program, at_ms = os.path.abspath(sys.argv[1]), int(time.time() * 1000) - 3_600_000
    sys.argv[1] = program if CONTROL else os.environ["WAVEFRONT_7880328"]
    bill = lambda name, *inputs: reactor(name, "bill", inputs)
    sources = [source("spot"), source("fixed", initial=30), source("meter"), source("other")]
    founded = [bill("a", "spot", "other", "meter"), bill("b", "spot", "other")]
    c = Cluster(sources, founded, nodes=1)
    c.write(("spot", 20, 0, at_ms), ("meter", 1000, 0, at_ms))
    if "--price" in sys.argv:
        edit, correction = [bill("a", "fixed", "other", "meter")], ("spot", 2, 0, at_ms)
    else:
        edit, correction = [bill("a", "spot", "other"), bill("b", "spot", "other", "meter")], ("meter", 100, 0, at_ms)
    c.must_edit(reactors=edit)
    edited_ms, bugs = int(time.time() * 1000), 0
    c.kill(0)
    c.program = program
    c.start(0)
    c.ready()
    c.write(correction)
    if not CONTROL:
        listed = [(it["name"], it["readings"][0]["cause"]) for it in c.must("GET", "/v1/set-aside")["signals"]]
        expected = {"a": 20_000, "b": 0}, [(correction[0], "forgotten")]
        bugs += judge("the bills, and what is set aside", expected, (c.read("a,b"), listed))
        c.must_edit(from_ms=0, reactors=founded)
        c.must_edit(from_ms=edited_ms, reactors=edit)
        c.write(correction)
    return bugs + judge("the bills", {"a": 2000, "b": 0}, c.read("a,b"))


main(test)
