#!/usr/bin/env python3
# Needs the standard program and the `lib` of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A price has dates. It is once set without one, goes on with more dated updates than it remembers, and is set without one again.
# A bill is added and gets an old reading. That must cost 15 or be unknown. The control leaves the first undated update out.
# DEFAULT=1: no `remember` is set, and 42,000 prices come.
from lib import *

DEFAULT = "DEFAULT" in os.environ


def test() -> int:
    now = lambda: int(time.time() * 1000)
    price, count = (source("price"), 42_000) if DEFAULT else (source("price", remember=100), 300)
    c = Cluster([price, source("meter")], [reactor("old", "bill", ["price", "meter"])])
    at_ms = now() - 3_600_000
    c.write(("price", 15, 0, at_ms - 1000))
    if not CONTROL:
        c.write(("price", 20))
    from_ms = now() + 100
    time.sleep(count / 1000 + 0.5)
    c.write(*[("price", 30 + n % 7, 0, from_ms + n) for n in range(count)])
    c.write(("price", 40))
    c.must_edit(reactors=[reactor("new", "bill", ["price", "meter"])])
    c.write(("meter", 1, 0, at_ms))
    print(shown := c.read("old,new"))
    return judge("a right or unknown bill", 15, 15 if "unknown" in str(shown["new"]) else shown["new"])


main(test)
