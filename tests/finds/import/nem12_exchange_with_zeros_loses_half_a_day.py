#!/usr/bin/env python3
"""On the day of an exchange each device has a record, padded with zeros. The later record's zeros replace the other's use.

A refusal passes. In the control the padding has quality N.
"""

from lib import *


def device(serial, values, padding):
    flags = "".join(f"400,{n},{n + 23},{'N' if CONTROL and n == padding else 'A'},,\n" for n in (1, 25))
    return f"200,NMI1234567,E1,1,E1,N1,{serial},Wh,30,\n300,{DAY:%Y%m%d},{','.join(values)},V,,,,\n{flags}"


text = device("OLD", "1" * 24 + "0" * 24, 25) + device("NEW", "0" * 24 + "1" * 24, 1)
with node(graph=METERS):
    done = imports("f.csv", f"100,NEM12,{DAY:%Y%m%d}2359,A,B\n{text}900\n", "--unit", "Wh", "--hash-keys")
    got = sum(counted())
print("48 Wh were used, and", got, "count")
sys.exit(got != (0 if done.returncode else 48))
