"""`replay` says "equal to the cluster" though an output differed, if an edit removed or replaced its reactor before the next checkpoint.

Usage: replay_misses_a_difference_before_an_edit.py PROGRAM [--control]. Needs the program of checks/program, for its kind `fickle`, whose
output is its input times the process id. One node, so no twin notices. The control leaves the edit out.
"""

from lib import *

GRAPH = {"sources": [{"name": "meter"}], "reactors": [{"name": "used", "kind": "fickle", "inputs": ["meter"]}]}


def test(program, control):
    cluster = Cluster(program, 1).found(GRAPH)
    cluster.write("gw", 1, {"source": "meter", "value": 1})
    seen = cluster.read("used")["used"]
    if (
        not control
        and (edit := cluster.command("edit", "--reactor", "used", "total", "meter", "--drop-state", "used"))[0]
    ):
        raise CannotRun(edit[1])
    code, text = cluster.command("replay")
    if code == 0:
        return f"the cluster gave {seen}, which no other process can compute; expected replay to fail and name `used`, got status 0:\n{text}"


main(test)
