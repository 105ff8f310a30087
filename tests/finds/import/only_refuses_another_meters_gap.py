#!/usr/bin/env python3
"""Another meter has a gap, and its ignored tariff is "Day". --only takes that row for a header. The control has no gap."""

from lib import *

with node(graph=METERS):
    text = f"meter,time,tariff,value\n1,{DAY}T08:00Z,Day,5\n2,{DAY}T08:00Z,Day,{'6' * CONTROL}\n"
    imports("f.csv", text, "--only", "1", "--ignore", "tariff")
    sys.exit(counted() != [5])
