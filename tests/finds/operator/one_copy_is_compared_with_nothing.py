"""A reactor that is not deterministic gives one wave two values, if it has only one copy.

Usage: one_copy_is_compared_with_nothing.py PROGRAM [--control]. Needs the program of checks/program, for its kind `fickle`, whose
output is its input times the process id. The only node is restarted. The control has a `total`.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    used = {"name": "used", "kind": "total" if control else "fickle", "inputs": ["meter"]}
    cluster = Cluster(program, 1).found({"sources": [{"name": "meter"}], "reactors": [used]})
    wave = cluster.write("gw", 1, {"source": "meter", "value": 1})["wave"]
    seen = cluster.read("used", f"&wave={wave}")
    cluster.nodes[0].stop().start()
    code, again = cluster.ask("GET", f"/v1/read?signals=used&wave={wave}")
    if code == 200 and again["values"] != seen:
        return f"wave {wave} was {seen}, and is {again['values']} after a restart"


main(test)
