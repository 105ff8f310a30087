#!/usr/bin/env python3
"""An edit gives a source a `per`, which drops its readings. Importing its file again sends nothing, and succeeds.

The same goes for a `sum` source that is removed and added again, where even --all-new sends nothing.
A refusal passes. The control gives the second import another --name. With --before-finish, 0.4.0 makes the edit.
"""

# Also: --before-finish

from lib import *

path = file("f.csv", f"meter,value,time\n1,5,{DAY}T00:00Z\n2,6,{DAY}T00:00Z\n")
graph = {"sources": [{"name": "used", "merge": "sum_by_key"}]}
first = os.environ["WAVEFRONT_0_4_0"] if "--before-finish" in sys.argv else None
with node(graph=graph, program=first):
    command("import", path, "--source", "used", program=first).check_returncode()
    command("apply", file("next.json", json.dumps(METERS)), "--drop-state", "used", program=first).check_returncode()
with node(graph=graph):
    command("upgrade", "finish").check_returncode()
    done = command("import", path, "--source", "used", *["--name", "again"] * CONTROL)
    got = sorted(counted())
print(done.returncode, done.stdout, done.stderr, "the source has", got)
sys.exit(got != ([] if done.returncode else [5, 6]))
