"""A reactor that uses 3 MB of its 32 MiB of stack runs on a cluster, but aborts `sim`, `replay` and `explain`.
Needs reactors.rs. The control has a shallow reactor in its place."""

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
    must("export", TOP / "past.wfa")
# So that 3 MB are too much for a main thread too.
resource.setrlimit(resource.RLIMIT_STACK, (2 << 20, 2 << 20))
sim = ["sim", "--graph", TOP / "graph.json", "--scenario", file("quiet.toml", "nodes = 3\nseconds = 2")]
aborted = []
for words in (
    [*sim, "--seeds", "0..2", "--jobs", 2],
    [*sim, "--seed", 0],
    ["replay", TOP / "past.wfa"],
    ["explain", "x", "--archive", TOP / "past.wfa"],
):
    done = run(*words)
    if "overflowed its stack" in done.stderr:
        aborted.append(words[0])
    elif done.returncode:
        cannot_run(done.stdout + done.stderr)
verdict(bool(aborted), f"a cluster runs it, and these overflow: {aborted}")
