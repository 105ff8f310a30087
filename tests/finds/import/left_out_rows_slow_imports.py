#!/usr/bin/env python3
"""Halvard's 40,000 sources get two readings each, which a second file corrects. Importing the first again under another name
takes time by the square of the sources, and so does each later import of those times, even of an unchanged file.

It goes by the import's own processor time. In the control the third file has new values, so that nothing is left out.
"""

from lib import *

NAMES, TIMES = [f"m/{n}" for n in range(40_000)], range(2)
GRAPH.update(sources=[{"name": it} for it in NAMES], reactors=[{"name": "total", "kind": "total", "inputs": NAMES}])


def seconds(name, value):
    rows = "".join(f"{source},{value},{1767225600000 + n * 900_000}\n" for n in TIMES for source in NAMES)
    path, began = file(name, "source,value,at_ms\n" + rows), os.times().children_user
    try:
        has_conflict(path)
    except subprocess.TimeoutExpired:
        return 60
    print(f"{name}: {os.times().children_user - began:.1f} s", flush=True)
    return os.times().children_user - began


with node():
    usual = max(seconds("a.csv", 900), seconds("mended.csv", 9))
    took = seconds("renamed.csv", 901 if CONTROL else 900)
    took = max(took, seconds("mended.csv", 9))
sys.exit(took > 10 * usual)
