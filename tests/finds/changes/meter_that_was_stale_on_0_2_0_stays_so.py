#!/usr/bin/env python3
# Needs the standard program, and WAVEFRONT_0_2_0. Usage: SCRIPT PROGRAM [--control]
# A reading is two hours old, and so stale on 0.2.0. After the upgrade `ms` goes from an hour to two days.
# The control runs PROGRAM all the time.
from lib import *

HOUR = 3_600_000


def test() -> int:
    program = os.path.abspath(sys.argv[1])
    sys.argv[1] = program if CONTROL else os.environ["WAVEFRONT_0_2_0"]
    kinds = lambda ms: [reactor(kind, kind, ["meter"], ms=ms) for kind in ("fresh", "fresh_keys")]
    c = Cluster([source("meter")], kinds(HOUR), nodes=1)
    c.write(("meter", 5, 0, int(time.time() * 1000) - 2 * HOUR))
    c.kill(0)
    c.program = program
    c.start(0)
    c.ready()
    c.must_edit(reactors=kinds(48 * HOUR))
    return judge("what is fresh", {"fresh": 1, "fresh_keys": 1}, c.read("fresh*"))


main(test)
