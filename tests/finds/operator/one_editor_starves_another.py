#!/usr/bin/env python3
"""While a script sends one edit after another to the leader, an edit that is sent to another node never takes effect.

SCRIPT PROGRAM [--control]. Uses operator/lib.py. Three nodes, one ingest shard. In the control the script rests for 2 s between edits.
"""

from lib import *


def test(program, control):
    Node.flags = ["--link-delay-ms", "1..10"]
    cluster = Cluster(program, 3, ["ingest_shards=1"]).found({"sources": [{"name": "x"}], "reactors": []})
    leader, end, made = cluster.leader(), time.time() + 25, []
    other = next(node for node in cluster.nodes if node is not leader)

    def send(node, name, weight):
        body = {"edit": {"reactors": [reactor(name, "linear", ["x"], weights=[weight])]}}
        return call(node.http, "POST", "/v1/graph", body, timeout=60)

    def script():
        while time.time() < end:
            made.append(send(leader, "a", len(made) + 1))
            time.sleep(2 * control)

    threading.Thread(target=script, daemon=True).start()
    time.sleep(1)
    began, refusals = time.time(), []
    while (answer := send(other, "b", 1))[0] != 200 and time.time() < end + 10:
        refusals.append(answer)
    took = time.time() - began
    print(f"one edit took {took:.1f} s beside {len(made)} others; {len(refusals)} refusals: {refusals[:1]}")
    return "it was starved" if took > 15 else None


main(test)
