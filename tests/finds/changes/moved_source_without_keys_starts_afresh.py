#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# One edit moves a `last` source that has undated updates of key 3 between two `fresh_sum`s. Their sum must stay.
# With --sum it is a `sum` source. In the control it is a `sum_by_key` source.
# Also: --sum
from lib import *


def test() -> int:
    merge = "sum_by_key" if CONTROL else "sum" if "--sum" in sys.argv else "last"
    feeder = lambda name, *more: reactor(name, "fresh_sum", ["other", *more], ms=900_000)
    reactors = [feeder("a", "tx"), feeder("b"), reactor("both", "sum", ["a", "b"])]
    c = Cluster([source("tx", merge=merge), source("other")], reactors, nodes=1)
    c.write(("other", 100), ("tx", 900, 3))
    before = c.read("both")
    c.must_edit(reactors=[feeder("a"), feeder("b", "tx")])
    return judge("the load of both feeders", before, c.read("both"))


main(test)
