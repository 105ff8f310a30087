"""No drawn scenario has a dated update once the graph is the user's. The control leaves out --graph."""

import tomllib

from lib import *

graph = (
    []
    if CONTROL
    else [
        "--graph",
        file("graph.json", {"sources": [{"name": "m"}], "reactors": [{"name": "t", "kind": "total", "inputs": ["m"]}]}),
    ]
)
drawn = [
    tomllib.loads(run("sim", "--seed", seed, "--print-scenario", *graph, check=True).stdout).get("traffic", {})
    for seed in range(200)
]
dated = sum(it.get("dated", 0) + it.get("odd", 0) > 0 for it in drawn)
verdict(dated == 0, f"{dated} of 200 seeds get readings")
