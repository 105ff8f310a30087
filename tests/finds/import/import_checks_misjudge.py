#!/usr/bin/env python3
"""Two files are imported, one after the other. If the second is in conflict with the first, --all-new settles that.

By default the second export has one more row, which corrects a reading back to its first value. Control: to a third value.
--tills: two shops' five days on a `sum` source, both closed on three. Control: one of those days differs.
--pairs: as --tills, with two rows a day.
--ties: as --pairs, and the two rows have the same time.
--brief: the second is 50 s out of the first's 2 minutes of events. Control: the same rows, a minute apart each.
--edit: the last row but one is edited, and the file is saved without its last line break. Control: the second is edited.
"""

# Also: --tills
# Also: --pairs
# Also: --ties
# Also: --brief
# Also: --edit
from lib import *

DAY = 86_400_000


def load(name, rows, end="\n"):
    text = "source,value,time\n" + "\n".join(f"m,{value},{1767225600000 + ms}" for value, ms in rows) + end
    return command("import", file(name, text))


def days(*values):
    return [(value, n * DAY) for n, value in enumerate(values)]


if {"--tills", "--pairs", "--ties"} & {*sys.argv}:
    GRAPH["sources"][0]["merge"] = "sum"
    runs = ("a.csv", days(120, 0, 0, 0, 95)), ("b.csv", days(310, 0, int(CONTROL), 0, 44))
    if "--tills" not in sys.argv:
        apart = (0, int("--pairs" in sys.argv))
        runs = [(name, [(value, ms + n) for value, ms in rows for n in apart]) for name, rows in runs]
    expected = (569 + CONTROL) * len(runs[0][1]) // 5, 0
elif "--brief" in sys.argv:
    GRAPH["sources"][0]["merge"] = "sum"
    rows = [(1, n * (60_000 if CONTROL else 100)) for n in range(1200)]
    runs, expected = (("a.csv", rows), ("b.csv", rows[300:800])), (1200, 1)
elif "--edit" in sys.argv:
    edited = days(1, 2, 1, 1, 1) if CONTROL else days(1, 1, 1, 2, 1)
    runs, expected = (("a.csv", days(1, 1, 1, 1, 1)), ("a.csv", edited, "")), (6, 0)
else:
    rows, last = [(5, 0), (7, 0)], 6 if CONTROL else 5
    runs, expected = (("a.csv", rows), ("b.csv", [*rows, (last, 0)])), (last, 0)
# Two tills' equal rows, and a return to a value, are the same bytes as a repeat.
is_ambiguous = not {"--brief", "--edit"} & {*sys.argv} and sys.argv[2:] != ["--control"]
with node():
    first, done = (load(*run) for run in runs)
    first.check_returncode()
    if is_ambiguous:
        if done.returncode != 1 or not all(words in done.stderr for words in ("conflict", "line ", "--all-new")):
            sys.exit(f"expected a conflict, got {done}")
        done = command("import", TOP / "b.csv", "--all-new")
    got = call("/v1/read?signals=total")["values"]["total"], done.returncode
print(f"expected total and exit {expected}, got {got}")
sys.exit(got != expected)
