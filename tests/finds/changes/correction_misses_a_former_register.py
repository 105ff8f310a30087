#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# An edit moves a meter from the `register` and the `peak` of a to those of b. Then its last reading is corrected.
# The control sends the correction just before the edit.
from lib import *

KINDS = ("register", "peak")


def test() -> int:
    c = Cluster(
        [source("meter"), source("other")],
        [reactor(f"{to}/{kind}", kind, ["other", "meter"][: 1 + (to == "a")]) for to in "ab" for kind in KINDS],
        nodes=1,
    )
    at_ms = int(time.time() * 1000) - 3_600_000
    c.write(("meter", 1000, 0, at_ms), ("meter", 1100, 0, at_ms + 1))
    moves = [{"name": f"{to}/{kind}", how: ["meter"]} for to, how in [("a", "remove"), ("b", "add")] for kind in KINDS]
    steps = [lambda: c.must_edit(rewire=moves), lambda: c.write(("meter", 1090, 0, at_ms + 1))]
    for step in reversed(steps) if CONTROL else steps:
        step()
    right = {"a/register": 90, "b/register": 0, "a/peak": 1090, "b/peak": 0}
    shown = c.read(",".join(right)).items()
    wrong = {name: it for name, it in shown if it != right[name]}
    return judge(f"values other than {right}", {}, wrong)


main(test)
