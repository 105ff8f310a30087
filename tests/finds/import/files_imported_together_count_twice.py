#!/usr/bin/env python3
"""Two exports of dated events overlap by 500 rows, and are imported at the same time,
as by `xargs -P`. Each looks for the other's marks before either has left them. Both succeed, and the shared rows count twice.
With --copy the second file is a copy of the first under another name.

In the control one runs after the other, and the second is refused.
"""

# Also: --copy
from lib import *

GRAPH["sources"].append({"name": "e", "merge": "sum"})
SHIFT, ROUNDS = 0 if "--copy" in sys.argv else 1500, 10


def start(name, first):
    rows = "".join(f"e,1,{1767225600000 + n * 1000}\n" for n in range(first, first + 2000))
    words = [PROGRAM, "import", file(name, "source,value,time\n" + rows), "--dir", TOP / "c"]
    child = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CONTROL and child.wait()
    return child


def count():
    return call("/v1/read?signals=e")["values"]["e"]


outcomes = []
with node():
    for n in range(ROUNDS):
        before, runs = count(), [start(f"a{n}.csv", n * 5000), start(f"b{n}.csv", n * 5000 + SHIFT)]
        outcomes.append(([run.wait() for run in runs], count() - before))
twice = sum(rows > 2000 + SHIFT for _, rows in outcomes)
print(f"the two hold {2000 + SHIFT} rows; more counted in {twice} of {ROUNDS} rounds. Exits and rows: {outcomes}")
sys.exit(twice > 0)
