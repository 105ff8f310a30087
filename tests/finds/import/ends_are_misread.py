#!/usr/bin/env python3
"""An end without its PM lies 12 hours late, and a day from 06:00 to 06:00 or 00:00 to 00:00 loses its interval.

The first then loses to the next rows as an overlap, and the second is priced as of its start. A refusal passes.
The control spells the ends out.
"""

from lib import *

NEXT = DAY + timedelta(days=1)
CASES = [
    ("1:00 PM", "1:30", "1:30 PM", 30),
    ("06:00", "06:00", f"{NEXT} 06:00", 1440),
    ("00:00", "00:00", "24:00", 1440),
]
shows = False
with node(graph=METERS):
    for start, end, spelled, minutes in CASES:
        rows = "".join(
            f"1,{day},{start},{spelled if CONTROL else end},5\n" for day in [DAY, NEXT][: 1 if CONTROL else 2]
        )
        done = imports("f.csv", "meter,date,start,end,value\n" + rows, "--time-zone", "UTC", "--dry-run")
        got = {
            (it.get("until_ms", it["at_ms"]) - it["at_ms"]) // 60_000
            for it in map(json.loads, done.stdout.splitlines())
        }
        shows |= got != (set() if done.returncode else {minutes})
sys.exit(shows)
