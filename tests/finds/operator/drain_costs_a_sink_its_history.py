"""A drain beside two dead nodes deletes history that a named sink needs, though the new shares would fit the disks.

Usage: drain_costs_a_sink_its_history.py PROGRAM [--control]. Uses operator/lib.py. Settings: only `history_disk_bytes`.
Six nodes hold a named sink's history in under a third of their budget. Two die, and a third is drained. The control leaves out the drain.
With --four there are four nodes, and none dies.
"""

# Also: --four
from lib import *

BUDGET = 64 << 20
GRAPH = {"sources": [{"name": "x", "merge": "sum"}], "reactors": [{"name": "y", "kind": "total", "inputs": ["x"]}]}


def test(program: str, control: bool) -> str | None:
    count, dead = (4, 0) if "--four" in sys.argv else (6, 2)
    c = Cluster(program, count, settings=[f"history_disk_bytes={BUDGET}"]).found(GRAPH)
    used = lambda: [node.status()["usage"]["disk_bytes"] * 100 // BUDGET for node in c.running()]
    first = c.write("gw", 1, {"source": "x", "value": 1})["wave"]
    if c.ask("POST", "/v1/sinks/billing/commit", {"wave": first})[0] != 200:
        raise CannotRun("no commit")
    updates = [{"source": "x", "key": random.getrandbits(40), "value": random.getrandbits(36)} for _ in range(40000)]
    for seq in itertools.count(2):
        c.write("gw", seq, *updates)
        if max(used()) >= 31:
            break
    leader = c.leader()
    leaver, *others = [node for node in c.nodes if node is not leader]
    for node in others[:dead]:
        node.stop()
    time.sleep(3)
    before = leader.status()
    print("percent of the budget:", used(), "problems:", before["problems"], "history_wave:", before["history_wave"])
    if not control:
        print(c.command("drain", leaver.name))
        leaver.process.wait(10)
    time.sleep(6)
    after = leader.status()
    print("percent of the budget:", used(), "problems:", after["problems"], "history_wave:", after["history_wave"])
    code, answer = c.ask("GET", f"/v1/read?signals=y&wave={first}")
    if code != 200:
        return (
            f"expected the sink's wave {first} to be kept, got {code} {answer}; lost: {after['sinks_without_history']}"
        )


main(test)
