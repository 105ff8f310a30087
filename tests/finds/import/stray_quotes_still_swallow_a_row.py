"""import.md: "No row is skipped in silence". Two adjacent rows have a ditto mark as their note, and the first is a gap.
A refusal passes. --control has no quotes.
"""

from lib import *

with node(graph=METERS):
    note = "x" if CONTROL else '"'
    rows = f"1,{DAY}T08:00Z,,ok,{note}\n1,{DAY}T09:00Z,7,ok,{note}\n1,{DAY}T10:00Z,9,ok,\n"
    done = imports("a.csv", "meter,time,value,status,note\n" + rows, "--ignore", "note")
    print(f"expected [7, 9], got {(got := counted())}")
    sys.exit(int(done.returncode == 0 and got != [7, 9]))
