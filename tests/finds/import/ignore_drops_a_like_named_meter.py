#!/usr/bin/env python3
"""`--ignore A-` also leaves out the column A+, and `--ignore 1-11` the flat 11-1, without a word.

The control names the columns with letters alone.
"""

from lib import *

NAMES = ["Ain", "Aout", "R", "one", "two"] if CONTROL else ["A+", "A-", "R", "1-11", "11-1"]
with node(graph={"sources": [{"name": name} for name in NAMES]}):
    path = file("f.csv", f"time,{','.join(NAMES)}\n{DAY}T00:00Z,1,2,3,4,5\n")
    done = command("import", path, "--ignore", NAMES[1], "--ignore", NAMES[3])
    values = json.loads(command("read", "--json", "*").stdout)["values"]
    print(done.returncode, done.stdout, done.stderr, values)
sys.exit([values[name] for name in NAMES] != [1, 0, 3, 0, 5])
