#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# One edit moves tx/17 from feeder 4 to feeder 7, with no drop_state. The feeders have a `fresh_sum` of loads, and a
# `register` of dials. Their sums must stay what they are without the edit, which the control leaves out.
from lib import *


def test():
    kinds = {"load": ("fresh_sum", {"ms": 900_000}), "dial": ("register", {})}
    reactors = [
        reactor(f"feeder/{feeder}/{name}", kind, [f"tx/{tx}/{name}" for tx in txs], **params)
        for name, (kind, params) in kinds.items()
        for feeder, txs in {4: [16, 17], 7: [18]}.items()
    ]
    reactors += [reactor(f"all/{name}", "sum", [f"feeder/4/{name}", f"feeder/7/{name}"]) for name in kinds]
    c = Cluster([source(f"tx/{tx}/{name}") for tx in (16, 17, 18) for name in kinds], reactors)
    c.write(("tx/16/load", 100), ("tx/17/load", 900), ("tx/18/load", 100), ("tx/17/dial", 5000))
    c.write(("tx/17/dial", 5100))
    if not CONTROL:
        print(
            c.must_edit(
                rewire=[
                    dict(name=f"feeder/{feeder}/{name}", **{verb: [f"tx/17/{name}"]})
                    for name in kinds
                    for feeder, verb in {4: "remove", 7: "add"}.items()
                ]
            )["plan"]
        )
    c.write(("tx/17/dial", 5200))
    c.write(("tx/17/dial", 5300))
    got = c.read("all/*")
    return judge("the load of both feeders", 1100, got["all/load"]) + judge(
        "how far the dial has advanced", 300, got["all/dial"]
    )


main(test)
