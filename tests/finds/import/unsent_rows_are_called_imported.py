#!/usr/bin/env python3
"""An import of dated events is killed early. A later export overlaps rows that it never sent, and is refused: "line 501 was
imported before ... Take out the rows that the two share". That is false, and who follows it loses those rows with exit 0.

In the control the first import is not killed.
"""

import time

from lib import *

GRAPH["sources"].append({"name": "e", "merge": "sum"})


def events(name, first, end):
    return file(name, "source,value,time\n" + "".join(f"e,1,{1767225600000 + n * 1000}\n" for n in range(first, end)))


def count():
    return call("/v1/read?signals=e")["values"]["e"]


with node():
    flags = [] if CONTROL else ["--play"]
    first = subprocess.Popen([PROGRAM, "import", events("a.csv", 0, 2000), *flags, "--dir", TOP / "c"])
    while not CONTROL and count() < 5 and first.poll() is None:
        time.sleep(0.01)
    CONTROL or first.kill()
    first.wait()
    time.sleep(0.5)
    saved = count()
    done = command("import", events("b.csv", 1500, 2500))
    print(f"{saved} rows of a.csv count; b.csv: exit {done.returncode} {done.stderr}")
    if not CONTROL:
        if saved >= 1500:
            sys.exit(2)
        if done.returncode or count() != saved + 1000:
            sys.exit(1)
        done = command("import", TOP / "a.csv")
    command(*done.args[1:3], "--same-events").check_returncode()
    total = count()
print(f"expected a refusal and then 2500, got {done.stderr} and {total}")
sys.exit(total != 2500 or f"line {2 if CONTROL else 1502} was imported before" not in done.stderr)
