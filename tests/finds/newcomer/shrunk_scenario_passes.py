"""The scenario that `sim --graph FILE --shrink` writes lacks the graph, and passes. The control names the graph in the scenario.
The failure is a bound on the disk that only this graph's size passes."""

import hashlib

from lib import *

file("grid.json", {"sources": [{"name": hashlib.sha256(b"%d" % n).hexdigest()} for n in range(8000)]})
named = "graph.file = 'grid.json'\n" if CONTROL else ""
file(
    "test.toml",
    "nodes = 1\nseconds = 3\ntraffic.updates_per_s = 50\ngraph.reactors = 1\nbounds.disk_bytes = 150000\n" + named,
)
first = run("sim", "--scenario", "test.toml", "--shrink", "small.toml", *([] if CONTROL else ["--graph", "grid.json"]))
if first.returncode != 1 or not (TOP / "small.toml").exists():
    cannot_run(first.stdout[-500:] + first.stderr)
print((TOP / "small.toml").read_text().splitlines()[0])
again = run("sim", "--scenario", "small.toml")
verdict(again.returncode == 0, f"the shrunk scenario ends with {again.returncode}: {again.stdout.splitlines()[-2]}")
