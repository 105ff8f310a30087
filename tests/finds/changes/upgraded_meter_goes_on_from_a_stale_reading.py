#!/usr/bin/env python3
# Needs the standard program and WAVEFRONT_0_2_0. Usage: SCRIPT PROGRAM [--control]
# On 0.2.0, key 1 of a `last` source has three imported readings up to 1,200, and then undated updates up to 2,900.
# After the upgrade and before its next update, it is moved in two edits. In the control the program itself takes those updates.
from lib import *


def test() -> int:
    def of(who: str, has: int) -> list:
        inputs = ["other", *["twin" if who == "all" else "m"] * has]
        return [
            reactor(f"{who}_used", "register", inputs),
            reactor(f"{who}_energy", "energy", inputs, gap_ms=86_400_000),
            reactor(f"{who}_fresh", "fresh_sum", inputs, ms=86_400_000),
        ]

    program, old = os.path.abspath(sys.argv[1]), os.path.abspath(os.environ["WAVEFRONT_0_2_0"])
    sys.argv[1] = program if CONTROL else old
    c = Cluster([source("other"), source("m"), source("twin")], of("a", 1) + of("b", 0) + of("all", 1))
    hour_ago = int(time.time() * 1000) - 3_600_000
    for n in range(20):
        c.write(*[(it, 1000 + 100 * n, 1, *[hour_ago + 1000 * n] * (n < 3)) for it in ("m", "twin")])
    if c.program != program:
        c.kill(0, 1, 2)
        c.program = program
        for i in range(3):
            c.start(i)
        c.ready()
        until(lambda: any("rules_raised" in c.log(i) for i in range(3)), 30, "the new rules")
    c.must_edit(reactors=of("a", 0))
    c.must_edit(reactors=of("b", 1))
    fresh = c.read()["b_fresh"]
    c.write(("m", 3000, 1), ("twin", 3000, 1))
    shown = c.read()
    print("fresh_sum after the move:", fresh)
    twice = {it: max(0, round(shown[f"a_{it}"] + shown[f"b_{it}"] - shown[f"all_{it}"])) for it in ("used", "energy")}
    bad = judge("counted twice", {"used": 0, "energy": 0}, twice)
    return bad + judge("fresh_sum shows the last update or an error", True, fresh == 2900 or isinstance(fresh, dict))


main(test)
