"""`apply /dev/stdin`, as `apply <(make-graph)`, takes a good graph for an empty one. The control applies the same text from a file."""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}, {"name": "old"}],
    "reactors": [{"name": "billed", "kind": "total", "inputs": ["meter"]}],
}
NEXT = json.dumps({**GRAPH, "sources": GRAPH["sources"][:1]})

with cluster(GRAPH):
    must("write", "meter", 500)
    done = command("apply", file("next.json", NEXT) if CONTROL else "/dev/stdin", "--drop-state", "*", input=NEXT)
    print(done.stdout + done.stderr, end="")
    read = command("read", "billed")
verdict(
    not read.stdout.endswith("\t500\n"),
    f"apply ended with {done.returncode}; expected billed = 500, got {(read.stdout + read.stderr).strip()!r}",
)
