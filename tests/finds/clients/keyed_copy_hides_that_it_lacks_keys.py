"""A sink follows a keyed signal of 260,000 keys. Its snapshot is an error. After the next frame, `Keyed` shows one key and no error.

Needs the Python client. --control has 240,000 keys.
"""

import random

import wavefront
from lib import CONTROL, Cluster, run

KEYS = 240_000 if CONTROL else 260_000
GRAPH = {
    "sources": [{"name": "m", "merge": "sum"}],
    "reactors": [{"name": "bills", "kind": "total_by_key", "inputs": ["m"]}],
}


def main():
    with Cluster(GRAPH, nodes=1) as cluster:
        client, copy = wavefront.Client(cluster.http), wavefront.Keyed()
        writer = client.writer()
        for first in range(0, KEYS, 10_000):
            writer.write(
                [wavefront.Update("m", random.randrange(10**9), key=key) for key in range(first, first + 10_000)]
            )
        with client.sink("bills") as sink:
            print("after the snapshot:", copy.apply(next(sink).values["bills"]).error)
            writer.write({"m": 1})
            copy.apply(next(sink).values["bills"])
        good = "all keys, or an error"
        return good, good if copy.error is not None or len(
            copy.values
        ) == KEYS else f"{len(copy.values)} key, and no error"


run(main)
