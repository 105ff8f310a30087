#!/usr/bin/env python3
# Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# A migration moves a BTreeMap<u64, TimeSeries> into a Table<u64, TimeSeries>, with `into_iter().collect()`.
# The control runs the new kind from the start, on the same readings.
from lib import *

METERS, READINGS = 100, 100


def test():
    new = reactor("curves", "curves_v2", ["meter"])
    c = Cluster([source("meter", merge="sum_by_key")], [new if CONTROL else reactor("curves", "curves", ["meter"])])
    start_ms = int(time.time() * 1000) - 3_600_000
    for n in range(READINGS):
        c.write(*[("meter", 1, key, start_ms + n * 1000) for key in range(METERS)])
    code, answer = c.edit(reactors=[new])
    print("the migration:", code, answer.get("plan") or answer)
    got = {}
    for key in (0, 50, 99):
        c.write(("meter", 1, key, start_ms + READINGS * 1000))
        value = c.read("curves", keys=key)["curves"]
        got[key] = value.get("error") or value["keys"][str(key)]
    return judge("the sum of each meter after one more reading", dict.fromkeys(got, READINGS + 1), got)


main(test)
