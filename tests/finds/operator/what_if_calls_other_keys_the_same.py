"""`replay --graph` compares only the last change of a keyed signal, and says "In the end it is the same" of one whose keys differ.

Usage: what_if_calls_other_keys_the_same.py PROGRAM [--control]. The control leaves out the last write, which is alike in both graphs.
"""

from lib import *


def test(program, control):
    def graph(*inputs):
        return {
            "sources": [{"name": "a", "merge": "sum"}, {"name": "b", "merge": "sum"}],
            "reactors": [{"name": "by_meter", "kind": "total_by_key", "inputs": inputs}],
        }

    cluster = Cluster(program, 3).found(graph("a"))
    cluster.write("gw", 1, {"source": "b", "key": 1, "value": 100})
    if not control:
        cluster.write("gw", 2, {"source": "a", "key": 2, "value": 5})
    code, text = cluster.command("replay", "--graph", cluster.file("other.json", graph("a", "b")))
    if code:
        raise CannotRun(text)
    if "In the end it is the same" in text or "would have differed: 1" not in text:
        return f"expected it to differ in the end, with key 1 at 100 where it was {cluster.read('by_meter')['by_meter']}; got:\n{text.splitlines()[-1]}"


main(test)
