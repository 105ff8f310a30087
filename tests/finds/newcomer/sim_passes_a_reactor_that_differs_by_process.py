"""`sim` passes a reactor that a cluster quarantines at its first write, and gives one seed two traces. Needs checks/program.
The control has a deterministic reactor in its place."""

from lib import *

GRAPH = {
    "sources": [{"name": "m"}],
    "reactors": [{"name": "x", "kind": "chain" if CONTROL else "fickle", "inputs": ["m"]}],
}
sweeps = [run("sim", "--graph", file("graph.json", GRAPH), "--seeds", "0..20", "--json") for _ in range(2)]
traces = {json.loads(it.stdout.splitlines()[-1])["trace_hash"] for it in sweeps}
with cluster(GRAPH):
    must("write", "m", 1)
    real = value("x")
passes = all(it.returncode == 0 for it in sweeps)
verdict(
    passes and isinstance(real, dict),
    f"20 seeds {'pass' if passes else 'fail'}, with {len(traces)} traces in 2 runs; a cluster gives {real}",
)
