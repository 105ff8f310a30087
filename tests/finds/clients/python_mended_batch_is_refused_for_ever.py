"""A named Python job ends on `Invalid`, as its row names a source that the graph lacks. The source is added, and the job restarted.

The row is good now, but every restart gets `Invalid` for it: its number was used for an empty batch. With the client of 0.2.0 the job goes on.
Needs the Python client. --control adds the source before the first run.
"""

import wavefront
from lib import CONTROL, Cluster, run

INPUT = [{"m": 1}, {"m": 10, "new": 5}, {"m": 100}]
stored = {"row": 0, "next_seq": 1}


def job(cluster):
    """As docs/python.md says, it stores `next_seq` with its place in its input."""
    writer = wavefront.Client(cluster.http).writer("gateway", next_seq=stored["next_seq"])
    try:
        for row in INPUT[stored["row"] :]:
            writer.write(row)
            stored.update(row=stored["row"] + 1, next_seq=writer.next_seq)
        print("  the job is done")
    except wavefront.Error as error:
        print(f"  the job ends with {error!r}")


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}) as cluster:
        if not CONTROL:
            job(cluster)
        cluster.edit({"sources": [{"name": "new"}]})
        for _ in range(3):
            job(cluster)
        return 111, wavefront.Client(cluster.http).read("m").get("m", int)


run(main)
