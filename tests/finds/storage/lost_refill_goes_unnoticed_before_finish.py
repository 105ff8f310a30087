"""Before `upgrade finish`, a node that has restarted does not notice the loss of a refill. A named sink loses history.

Three nodes with an ingest shard come from 0.4.0. Two lose an old segment, are refilled, restart, and lose the refill.
The third then loses its disk. Each fault comes only once all are replicas with no missing history.
In the control the two do not restart.
"""

from lib import *

GRAPH = {"sources": [{"name": "acc", "merge": "sum"}], "reactors": [{"name": "t", "kind": "total", "inputs": ["acc"]}]}


def checkpoint(c: Cluster) -> None:
    backup = [c.program, "backup", f"{c.dir}/b{now()}", "--http", f"127.0.0.1:{c.ports[0][1]}"]
    subprocess.run(backup, capture_output=True, check=True)


def whole(c: Cluster) -> None:
    for _ in range(100):
        if c.whole(30) is not None and not any(c.status(i).get("missing_history") for i in c.members):
            return
        sleep(0.2)
    raise CannotRun("no refill")


def settle(c: Cluster) -> None:
    for _ in range(2):
        sleep(1.5), whole(c), checkpoint(c)
    sleep(1)


def test(control: bool) -> "str | None":
    program, sys.argv[1] = os.path.abspath(sys.argv[1]), os.environ["WAVEFRONT_0_4_0"]
    c = Cluster(3, ["segment_bytes=50000", "ingest_shards=1"], GRAPH)
    c.kill(*c.members)
    c.program = program
    for i in c.members:
        c.start(i)
    whole(c)
    held = c.write("first", 1, [{"source": "acc", "value": 0}])["wave"]
    c.commit("billing", held)
    for seq in range(1, 21):
        last = c.write("w", seq, [{"source": "acc", "value": random.getrandbits(36)} for _ in range(15000)])["wave"]
        for _ in range(80):
            c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": held})
        if seq % 4 == 0:
            checkpoint(c)
    sleep(1.5), checkpoint(c)
    leader = c.leader()
    before = {i: c.segments(i) for i in c.members if i != leader}
    for segments in before.values():
        os.remove(segments[6])
    settle(c)
    refills = [path for i in before for path in sorted(set(c.segments(i)) - set(before[i]))[:-1]]
    for i in [] if control else before:
        c.kill(i), c.start(i), whole(c)
    checkpoint(c)
    for path in refills:
        os.remove(path)
    settle(c)
    c.kill(leader), c.wipe(leader), c.start(leader)
    c.whole(20)
    began = now()
    while now() - began < 30:
        for code, frame in c.frames(leader, f"signals=t&empty=true&sink=billing&after={held}", 8):
            if code == 410:
                return f"expected: the named sink goes on after wave {held}. Got: {code} {frame}"
            if (held := frame.get("wave", held)) >= last:
                return None
    raise CannotRun(f"the sink got to wave {held} of {last}")


main(test)
