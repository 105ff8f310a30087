"""A reactor that uses 3 MB of its 32 MiB of stack runs on a cluster, but aborts `sim --seeds`. Needs reactors.rs.
The control has a shallow reactor in its place."""

import resource

from lib import *

GRAPH = {
    "sources": [{"name": "m"}],
    "reactors": [{"name": "x", "kind": "ratchet" if CONTROL else "deep", "inputs": ["m"]}],
}
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with cluster(GRAPH, 1):
    must("write", "m", 7)
    if (real := value("x")) != 7:
        cannot_run(f"a cluster gives {real}")
quiet = file("quiet.toml", "nodes = 3\nseconds = 2")
sweep = run("sim", "--graph", TOP / "graph.json", "--scenario", quiet, "--seeds", "0..2", "--jobs", 2)
aborts = "overflowed its stack" in sweep.stderr
if sweep.returncode and not aborts:
    cannot_run(sweep.stdout + sweep.stderr)
verdict(aborts, f"a cluster runs it, and the simulator ends with {sweep.returncode}: {sweep.stderr.strip()}")
