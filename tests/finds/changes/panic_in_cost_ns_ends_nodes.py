#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A kind's `cost_ns` divides by a param, and `wavefront edit --retune` sets that param to 0. The control sets it to 5.
from lib import *


def test():
    c = Cluster([source("meter", merge="sum")], [reactor("total", "stepped", ["meter"], step=10)], nodes=5)
    c.write(("meter", 5))
    code, text = c.command(
        "edit", "--http", f"127.0.0.1:{c.http[0]}", "--retune", "total", "step", "5" if CONTROL else "0"
    )
    print("the command:", code, text[:300])
    time.sleep(1)
    ended = {f"n{i}": process.poll() for i, process in c.process.items() if process.poll() is not None}
    print([line for i in c.process for line in c.log(i).splitlines() if "divide" in line][:1])
    code, _ = c.firm(
        "POST", "/v1/write", {"writer": "x", "seq": 1, "updates": [{"source": "meter", "value": 1}]}, seconds=8
    )
    return judge("the nodes that ended, and the answer to the next write", ({}, 200), (ended, code))


main(test)
