#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A reactor counts its runs, and reads the level of a `total`. Updates of 0 leave that total as it is. An edit adds a
# `peak` that also reads the total. The control leaves the edit out.
from lib import *


def test():
    c = Cluster([source("meter")], [reactor("total", "total", ["meter"]), reactor("runs", "unruly", ["total"])])
    c.write(("meter", 50))
    if not CONTROL:
        c.must_edit(reactors=[reactor("peak", "peak", ["total"])])
    before = c.read("runs,total")
    for _ in range(10):
        c.write(("meter", 0))
    return judge("after ten waves in which its input did not change", before, c.read("runs,total"))


main(test)
