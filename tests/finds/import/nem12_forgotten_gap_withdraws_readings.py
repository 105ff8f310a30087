"""A file withdraws a day in half hours. The operator removes the source and adds it again, to start afresh.
An older file then brings that day in intervals of 5 minutes, of which the first is missing. The other 287 must count.
With --control the first file is never imported.
"""

from lib import *

GRAPH = {"sources": [{"name": "used"}], "reactors": [{"name": "t", "kind": "total", "inputs": ["used"]}]}
OPTIONS = ["--unit", "Wh", "--key", "N1/E1=0"]


def nem12(made: int, count: int, quality: str, events: str = "") -> str:
    head = f"100,NEM12,{DAY + timedelta(made):%Y%m%d}0900,A,B\n200,N1,E1,1,E1,N1,S1,Wh,{1440 // count},\n"
    return f"{head}300,{DAY:%Y%m%d},{'1,' * count}{quality},,,,\n{events}900\n"


with node(graph=GRAPH):
    if not CONTROL:
        imports("2.csv", nem12(2, 48, "N"), *OPTIONS, "--withdraw-gaps")
    for graph in {"sources": [{"name": "other"}]}, GRAPH:
        call("/v1/graph", {"graph": graph, "drop_state": ["*"]})
    imports("1.csv", nem12(1, 288, "V", "400,1,1,N,,\n400,2,288,A,,\n"), *OPTIONS)
    got = call("/v1/read?signals=t")["values"]["t"]
    print(f"expected 287, got {got}")
    sys.exit(int(got != 287))
