"""With most folders emptied and state in blobs, `recover --vouch --accept-loss` elects a leader that never gives an output.

Usage: accept_loss_never_goes_on.py PROGRAM [--control]. Uses operator/lib.py. Four of five folders are emptied after a power cut. Settings
are the defaults. The control has a small state.
"""

from lib import *

GRAPH = {
    "sources": [{"name": "meter", "merge": "sum"}],
    "reactors": [
        {"name": "used", "kind": "total", "inputs": ["meter"]},
        {"name": "each", "kind": "total_by_key", "inputs": ["meter"]},
    ],
}
NODES, EMPTIED = 5, 4


def test(program, control):
    cluster = Cluster(program, NODES).found(GRAPH)
    cluster.write(
        "gw",
        1,
        *({"source": "meter", "key": key, "value": random.randrange(10**9)} for key in range(5 if control else 5000)),
    )
    cluster.command("backup", cluster.root + "/unused.wfa")
    time.sleep(2)
    cluster.stop()
    for node in cluster.nodes:
        node.reboot()
    for node in cluster.nodes[-EMPTIED:]:
        shutil.rmtree(node.dir)
    for node in cluster.nodes:
        node.start()
    first = cluster.nodes[0]
    until(lambda: len((first.status().get("stall") or {}).get("damaged", [])) == EMPTIED, 10)
    said = run(program, "recover", "--vouch", "--accept-loss", "--http", first.http)
    if not cluster.wait(25):
        status = first.status()
        write = call(
            first.http, "POST", "/v1/write", {"writer": "new", "seq": 1, "updates": [{"source": "meter", "value": 1}]}
        )
        return f"not ready 25 s after {said}\nleader {status.get('leader')}, waits for {status.get('waiting_for')}; a write gets {write}\n{first.log(6)}"


main(test)
