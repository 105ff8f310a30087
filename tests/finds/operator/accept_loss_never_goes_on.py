"""With most folders emptied and state in blobs, `recover --vouch --accept-loss` elects a leader that gives no output, and no cause.

Usage: accept_loss_never_goes_on.py PROGRAM [--control]. Uses operator/lib.py. Four of five folders are emptied after a power cut. Settings
are the defaults. It must go on with right values, or else the command, the status and a refused write must name the cause and a
remedy that works. The control has a small state, and must go on.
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
    values = [random.randrange(10**9) for _ in range(5 if control else 5000)]
    cluster.write("gw", 1, *({"source": "meter", "key": key, "value": value} for key, value in enumerate(values)))
    cluster.command("backup", cluster.root + "/backup.wfa")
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
    names_cause = lambda text: "restore a backup" in str(text)
    all_name_it = lambda: all(names_cause(node.status().get("waiting_for")) for node in cluster.nodes)
    until(lambda: all_name_it() or all(node.is_ready() for node in cluster.nodes), 25)
    batch = {"writer": "new", "seq": 1, "updates": [{"source": "meter", "value": 1}]}
    code, answer = call(first.http, "POST", "/v1/write", batch)
    if code == 200 and cluster.wait(5):
        used = cluster.read("used")["used"]
        return used != sum(values) + 1 and f"expected {sum(values) + 1}, got {used}"
    if control or not (all_name_it() and code == 503 and names_cause(answer) and names_cause(said)):
        return f"after {said}\nit waits for {first.status().get('waiting_for')}; a write gets {code} {answer}"
    cluster.stop()
    for node in cluster.nodes:
        node.wipe()
    cluster.found(restore=cluster.root + "/backup.wfa")
    if (used := cluster.read("used")["used"]) != sum(values):
        return f"after the restore: expected {sum(values)}, got {used}"


main(test)
