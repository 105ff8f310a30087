#!/usr/bin/env python3
# Needs the standard program, and the lib of tests/finds/changes. Usage: SCRIPT PROGRAM [--control]
# A meter moves from bill a to b. A reading that only a counted is corrected after its price is forgotten.
# That is nothing to b, but in floats b becomes unknown. The control is in ints.
from lib import *

TYPE, number = ("int", int) if CONTROL else ("float", float)


def test() -> int:
    bill = lambda name, *more: reactor(name, "bill", ["price", "other", *more])
    sources = [source(name, type=TYPE) for name in ("price", "other", "meter")]
    rest = [reactor(f"rest/{i}", "bill", ["other", "other"]) for i in range(8000)]
    c, at_ms = Cluster(sources, [bill("a", "meter"), bill("b"), *rest]), int(time.time() * 1000) - 36_000_000
    c.write(("price", number(3), 0, at_ms), ("meter", number(10), 0, at_ms))
    c.must_edit(reactors=[bill("a"), bill("b", "meter")])
    c.write(*[("price", number(4 + i % 7), 0, at_ms + 1000 * i) for i in range(1, 3000)])
    c.write(("meter", number(20), 0, at_ms))
    return judge("b has counted nothing", 0, c.read("b")["b"])


main(test)
