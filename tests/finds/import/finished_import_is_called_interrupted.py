#!/usr/bin/env python3
"""An import of a growing log of events is killed once. The log grows, and is imported to
its end. An export that overlaps it is then refused for ever with "whose import was interrupted or still runs ... Run that
import to its end first: until then, the rows that the two share may count nowhere". They all count, and no run ends that.

In the control the first run is not killed.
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
    for _ in range(2):
        command("import", events("a.csv", 0, 2200)).check_returncode()
    if count() != 2200:
        sys.exit(2)
    done = command("import", events("b.csv", 1500, 2500))
print(f"all of a.csv counts; b.csv: exit {done.returncode} {done.stderr}")
sys.exit("was imported before" not in done.stderr)
