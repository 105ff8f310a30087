#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# Ten sources tx/0/kw to tx/9/kw have different merges. For each pair of them a `sum` and a `threshold` read the first, and
# one edit rewires them to the second. All must then show the second. The control calls the sources transformer/0/kw, ….
from lib import *


def test():
    name = lambda n: f"{'transformer' if CONTROL else 'tx'}/{n}/kw"
    sources = [source(name(n), merge=["last", "sum", "sum_by_key"][n % 3]) for n in range(10)]
    pairs = [(a, b) for a in range(10) for b in range(10) if a != b]

    def reactors(side):
        return [
            it
            for pair in pairs
            for it in (
                reactor("load/%d/%d" % pair, "sum", [name(pair[side])]),
                reactor(
                    "alarm/%d/%d" % pair,
                    "threshold",
                    [name(pair[side])],
                    on_above=100 * sum(pair) // 2,
                    off_below=100 * sum(pair) // 2,
                ),
            )
        ]

    c = Cluster(sources, reactors(0))
    c.write(*[(name(n), 100 * n) for n in range(10)])
    print(len(c.must_edit(reactors=reactors(1))["plan"]["rewired"]), "reactors are rewired")
    time.sleep(1)
    got, expected = c.read("load/*,alarm/*"), {}
    for a, b in pairs:
        expected.update({f"load/{a}/{b}": 100 * b, f"alarm/{a}/{b}": b > a})
    wrong = [signal for signal in expected if got[signal] != expected[signal]]
    return judge(
        "the signals that differ, each named for its old and its new input",
        {signal: expected[signal] for signal in wrong},
        {signal: got[signal] for signal in wrong},
    )


main(test)
