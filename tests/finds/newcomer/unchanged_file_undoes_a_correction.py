"""One unchanged file is imported in two parts with --only, as a nightly job would. The second night undoes a correction.
The control imports it whole each night."""

from lib import *

GRAPH = {
    "sources": [{"name": "meter/north"}, {"name": "meter/south"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter/north"]}],
}
AT = "2026-01-05T06:00:00Z"
sheet = file("readings.csv", f"meter,time,value\nnorth,{AT},9000\nsouth,{AT},70\n")


def night():
    for only in [[]] if CONTROL else [["--only", "north"], ["--only", "south"]]:
        print(must("import", sheet, "--source", "meter/{}", *only), end="")


with cluster(GRAPH, 1):
    night()
    must("write", "meter/north", 90, "--at", AT)
    night()
    used = value("used")
verdict(used != 90, f"expected the corrected 90, got {used}")
