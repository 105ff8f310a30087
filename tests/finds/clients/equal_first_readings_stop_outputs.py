"""Meters 0, 1, 2, … each send the value 1 to `total_by_key` reactors, 10,000 in a batch. At 80,000 to 140,000 all outputs stop.

Needs only the program. --control gives the meters different values.
"""

import random
import time

from lib import CONTROL, Cluster, call, run

GRAPH = {
    "sources": [{"name": "meters", "merge": "sum"}],
    "reactors": [{"name": f"bills/{i}", "kind": "total_by_key", "inputs": ["meters"]} for i in range(8)],
}


def main():
    with Cluster(GRAPH) as cluster:
        node, good = cluster.http[0], "a read of each bill after each batch"
        for seq, first in enumerate(range(0, 200_000, 10_000), 1):
            updates = [
                {"source": "meters", "key": key, "value": random.randrange(10**9) if CONTROL else 1}
                for key in range(first, first + 10_000)
            ]
            assert call(node, "/v1/write", {"writer": "w", "seq": seq, "updates": updates})[0] == 200
            deadline = time.time() + 20
            while (answer := call(node, "/v1/read?signals=bills/*&keys=1"))[0] != 200 and time.time() < deadline:
                time.sleep(0.1)
            if answer[0] != 200 or any("error" in value for value in answer[1]["values"].values()):
                return good, f"after {first + 10_000} meters: {answer}, {cluster.status()['problems']}"
        return good, good


run(main)
