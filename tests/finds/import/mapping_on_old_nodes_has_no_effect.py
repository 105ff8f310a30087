"""PROGRAM imports a mapping with `from` and `to` into a node of 0.4.0. A refusal passes. --control has PROGRAM's node."""

from lib import *

PRICES = METERS | {
    "sources": [*METERS["sources"], {"name": "p0", "initial": 5}, {"name": "p1", "initial": 9}],
    "reactors": [{"name": "price", "kind": "lookup", "per": "meter", "inputs": ["used", "p0", "p1"]}],
}

with node(graph=PRICES, program=PROGRAM if CONTROL else os.environ["WAVEFRONT_0_4_0"]):
    done = imports("a.csv", f"meter,from,to,value\n1,{DAY}T00:00Z,{DAY + timedelta(60)}T00:00Z,1\n")
    got = call("/v1/read?signals=price")["values"]["price"]
    print(f"expected a refusal or the price 9, got {got}")
    sys.exit(int(done.returncode == 0 and got != {"keys": {"1": 9}}))
