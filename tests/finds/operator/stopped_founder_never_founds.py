"""A founder that is killed while it writes its first record never founds the cluster, though nothing was saved.

Usage: stopped_founder_never_founds.py PROGRAM [--control]. Uses operator/lib.py, and preloads storage/failing_disk.c, which kills the
founder before the first byte of that write, and in a second cluster half way through it. The control kills it while it waits for the others.
A third cluster has the empty first segment that 0.2.0 left at such a kill. The control has none.
"""

from lib import *

GRAPH = {"sources": [{"name": "x"}], "reactors": [{"name": "y", "kind": "total", "inputs": ["x"]}]}
KILL = 128


def killing(root: str, percent: int) -> dict[str, str]:
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../storage/failing_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", root + "/failing_disk.so", source, "-ldl"], check=True)
    with open(root + "/fault", "wb") as file:
        file.write(bytes([KILL, percent]))
    return {"LD_PRELOAD": root + "/failing_disk.so", "WF_FAULT": root + "/fault"}


def founds_after(program: str, control: bool, percent: int) -> str | None:
    cluster = Cluster(program, 3)
    founder = cluster.nodes[0]
    founding = ["--found", "--nodes", "3", "--graph", cluster.file("graph.json", GRAPH)]
    founder.start(*founding, env=killing(cluster.root, percent))
    if control and until(founder.status, 20):
        founder.stop()
    for node in cluster.nodes[1:]:
        node.start()
    if founder.process.wait(20) != -signal.SIGKILL:
        raise CannotRun("the founder was not killed")
    founder.start(*founding)
    if not cluster.wait(20):
        return f"all wait for {[node.status().get('waiting_for') for node in cluster.nodes]}\n{founder.log(2)}"
    return None


def founds_on_an_empty_segment(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3)
    founder = cluster.nodes[0]
    founder.start("--found", "--nodes", "3", "--graph", cluster.file("graph.json", GRAPH))
    if not until(founder.status, 20):
        raise CannotRun("the founder did not start")
    founder.stop()
    if not control:
        open(f"{founder.dir}/{0:012}.segment", "x").close()
    if not cluster.found(GRAPH, wait=False).wait(20):
        return f"all wait for {[node.status().get('waiting_for') for node in cluster.nodes]}\n{founder.log(2)}"
    return None


def test(program: str, control: bool) -> str | None:
    killed = founds_after(program, control, 0) or founds_after(program, control, 50)
    return killed or founds_on_an_empty_segment(program, control)


main(test)
