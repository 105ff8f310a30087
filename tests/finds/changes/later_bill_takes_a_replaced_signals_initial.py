#!/usr/bin/env python3
# Needs the standard program, and the `lib` of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A signal of a price of 20 is replaced, in four ways. Bills are then added, and get a reading from before that.
# It must cost 20 or be unknown. In the control the bills are there from the start.
from lib import *

double = lambda name, of: reactor(name, "linear", [of], weights=[2])
PRICES = ("new_merge", "now_a_source", "now_a_reactor", "now_with_state")


def test() -> int:
    now, bills = lambda: int(time.time() * 1000), [reactor(f"bill/{it}", "bill", [it, "meter"]) for it in PRICES]
    sources = [source(it) for it in ("spot", "fixed", "now_a_reactor", "meter")]
    prices = [double("new_merge", "spot"), double("now_a_source", "fixed"), double("now_with_state", "fixed")]
    c = Cluster(sources, prices + bills * CONTROL)
    c.write(*[(it, value, 0, now() - 60_000) for it, value in (("spot", 10), ("fixed", 10), ("now_a_reactor", 20))])
    time.sleep(0.2)
    at_ms = now()
    time.sleep(0.2)
    c.must_edit(
        drop_state=["*"],
        sources=[source("spot", merge="sum_by_key"), source("now_a_source", initial=7)],
        reactors=[reactor("now_a_reactor", "max", ["fixed"]), reactor("now_with_state", "peak", ["fixed"], empty=5)],
    )
    c.must_edit(reactors=bills)
    c.write(("meter", 1, 0, at_ms))
    wrong = {name: it for name, it in c.read("bill/*").items() if it != 20 and "unknown" not in str(it)}
    return judge("bills that are neither 20 nor unknown", {}, wrong)


main(test)
