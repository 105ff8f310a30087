"""After the upgrade from 0.1.0, the same `up --graph` or `node --found --graph` does not start on its own data.

Usage: upgraded_cluster_refuses_its_own_graph_file.py PROGRAM [--control]. Needs the program of 0.1.0 in WAVEFRONT_0_1_0, or beside PROGRAM
as `wavefront-0.1.0`. The graph has a low-voltage alarm on a source without `initial`. The control gives that source one.
"""

# Also: --up

from lib import *


def restart_up(program: str, graph: dict) -> str | None:
    place = Cluster(program, 0)
    flags = ["up", "--nodes", "1", "--dir", place.root + "/up", "--graph", place.file("graph.json", graph)]
    for each in (release("0.1.0"), program):
        up = spawn([each, *flags], stdout=subprocess.PIPE, env={**os.environ, "RUNTIME_DIRECTORY": place.memory})
        is_ready = up.stdout.readline().startswith(b"ready")
        up.terminate()
        up.wait()
        if not is_ready and each != program:
            raise CannotRun("0.1.0 did not start")
    return None if is_ready else "expected `up` to start on its own data, but it ended"


def test(program, control):
    graph = {
        "sources": [{"name": "volts", **({"initial": 230} if control else {})}],
        "reactors": [
            {"name": "sag", "kind": "linear", "inputs": ["volts"], "params": {"weights": [-1], "offset": 230}},
            {"name": "alarm", "kind": "threshold", "inputs": ["sag"], "params": {"on_above": 23, "off_below": 10}},
        ],
    }
    if "--up" in sys.argv:
        return restart_up(program, graph)
    cluster = Cluster(release("0.1.0"), 3).found(graph)
    cluster.write("gw", 1, {"source": "volts", "value": 231})
    cluster.stop()
    for node in cluster.nodes:
        node.program = program
    cluster.found(graph, wait=False)
    if not cluster.wait(15) or len(cluster.running()) < 3:
        return (
            f"expected the founder's flags to do nothing, as it has its data; got exit status {cluster.nodes[0].process.poll()}:\n"
            f"{cluster.nodes[0].log(1)}and on the others: {cluster.nodes[1].status().get('problems')}"
        )


main(test)
