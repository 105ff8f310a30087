"""guarantees.md: "Every value is its reactor's function of the inputs of that one wave."

PROGRAM is checks/program. Its `odd_one_out` has two possible outputs, as a bool has: it drops a minus sign in a process
that has the word n0 among its arguments. So two of three copies always agree. Here the two that err do, and a sink gets
an alarm although the third copy objects. --control has only one that errs."""

from lib import *

GRAPH = {
    "sources": [{"name": "x"}],
    "reactors": [
        {"name": "odd", "kind": "odd_one_out", "inputs": ["x"]},
        {"name": "alarm", "kind": "threshold", "inputs": ["odd"], "params": {"on_above": 1, "off_below": 1}},
    ],
}


async def main():
    program, is_control = sys.argv[1], "--control" in sys.argv
    with Cluster(program, 3, GRAPH) as cluster:
        cluster.nodes[1].zone = "z1" if is_control else "n0"
        await cluster.found()
        node = cluster.nodes[2]
        sink = Sink(node, "signals=alarm&empty=true")
        await sink.reach(0)
        await sink.reach(await cluster.write({"source": "x", "value": -5}) + 12)
        got = [value for _, value in sink.values("alarm")]
        print(f"expected no alarm for -5, got {got}")
        return int(True in got)


run(main)
