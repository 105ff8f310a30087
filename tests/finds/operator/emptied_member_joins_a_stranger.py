"""A member that restarts on an emptied folder, beside its anchor, joins another cluster at one of its `--join` addresses, and serves its values.

Usage: emptied_member_joins_a_stranger.py PROGRAM [--control]. Uses operator/lib.py. n3 was drained, and its address has passed to another
cluster; both have the default name. After a power cut n1 starts first, on an empty folder. The control leaves n1's folder alone.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [{"name": "used", "kind": "total", "inputs": ["meter"]}],
}


def test(program, control):
    ours = Cluster(program, 4, name="wavefront").found(GRAPH)
    ours.write("gw", 1, {"source": "meter", "value": 1})
    first, member, _, drained = ours.nodes
    run(program, "drain", "n3", "--http", first.http)
    if not until(lambda: not drained.runs(), 20):
        raise CannotRun("the drain did not end")
    other = Cluster(program, 1, name="wavefront")
    other.nodes[0].peer, other.nodes[0].name = drained.peer, "stranger"
    other.found(GRAPH).write("test", 1, {"source": "meter", "value": 777})
    ours.stop()
    for node in ours.nodes:
        node.reboot()
    control or shutil.rmtree(member.dir)
    member.start()
    time.sleep(2)
    first.start(), ours.nodes[2].start()
    ours.wait(15)
    code, answer = member.get("/v1/read?signals=used")
    if code == 200 and (got := answer["values"]["used"]) != 1:
        write = call(
            member.http,
            "POST",
            "/v1/write",
            {"writer": "new", "seq": 1, "updates": [{"source": "meter", "value": 100}]},
        )
        return (
            f"n1 is ready and reads {got}, not 1. A write there gets {write}, and the stranger's total is {other.read('used')}\n"
            f"our n0 answers {first.get('/v1/read?signals=used')}"
        )
    if not first.is_ready():
        raise CannotRun("the cluster did not come back")


main(test)
