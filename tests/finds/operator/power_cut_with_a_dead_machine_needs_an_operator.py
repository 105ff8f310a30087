"""All three machines lose power, and one stays dead. The other two have intact disks and are a majority,
but take no write until an operator vouches for them. In the control all three come back.
"""

from lib import *


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 3).found({"sources": [{"name": "x", "merge": "sum"}]})
    cluster.write("w", 1, {"source": "x", "value": 1})
    if not until(lambda: all(node.status().get("can_lose") == 1 for node in cluster.nodes), 30):
        raise CannotRun("not all nodes are replicas")
    cluster.stop()
    for node in cluster.nodes:
        node.reboot()
    for node in cluster.nodes[: 3 if control else 2]:
        node.start()
    batch = {"writer": "w", "seq": 2, "updates": [{"source": "x", "value": 1}]}
    code, answer = cluster.ask("POST", "/v1/write", batch, 15)
    if code == 200:
        return None
    status, text = cluster.command("recover", "--vouch")
    if status:
        raise CannotRun(text)
    cluster.write("w", 2, *batch["updates"])
    return f"expected a receipt within 15 s, got {code} {answer} until `recover --vouch`"


main(test)
