"""A batch that is resent through the upgrade is computed by the rules of 0.2.0, so its meter is called stale.

Usage: batch_sent_through_upgrade_gets_old_rules.py PROGRAM [--control]. Needs the program of 0.2.0 in WAVEFRONT_0_2_0.
The control founds the cluster on PROGRAM, and restarts it in the same way.
"""

# Also: --shards

import re

from lib import *

FRESH_MS = 8000
GRAPH = {"sources": [{"name": "meter"}], "reactors": [reactor("stale", "stale_keys", ["meter"], ms=FRESH_MS)]}


def test(program: str, control: bool) -> str | None:
    settings = ["ingest_shards=2"] if "--shards" in sys.argv else []
    cluster = Cluster(program if control else release("0.2.0"), 3, settings).found(GRAPH)
    cluster.write("w", 1, {"source": "meter", "value": 1, "at_ms": now_ms() - 100})
    # The second is taken as the nodes stop, and the third is from a meter that has not reported before.
    waiting = [{"source": "meter", "key": key, "value": 2, "at_ms": now_ms()} for key in (0, 1)]
    upgrade(cluster, program, outage_s=FRESH_MS / 1000 + 1, wait=False)
    wave = cluster.write("w", 2, *waiting)["wave"]
    stale = cluster.read("stale", f"&wave={wave}")["stale"]
    if stale["count"]:
        return f"expected no stale meter, as an outage does not count; got {stale}"
    if control:
        return None
    raised = until(lambda: re.search(r"from wave (\d+), in", "".join(node.log(1000) for node in cluster.nodes)), 20)
    if not raised or wave < int(raised[1]):
        return f"the batch is in wave {wave}, and the rules were raised {raised and raised[0]}"
    return None


main(test)
