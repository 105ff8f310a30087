"""A named Python writer repeats its last batches after a restart. One was invalid, and a node dies during the repeat.

The invalid batch is reported as saved and takes a number, so the good batch after it counts twice.
Needs the Python client. --control leaves the dead node out.
"""

import wavefront
from lib import CONTROL, Cluster, run

INPUT = [{"m": 1}, {"no-such-meter": 5}, {"m": 100}]


def job(cluster, before_bad_row):
    """Goes on from what it last stored: row 0, and seq 1."""
    writer = wavefront.Client(cluster.http).writer("gateway", next_seq=1)
    for row in INPUT:
        if "m" not in row:
            before_bad_row()
        try:
            outcome = writer.write(row)
        except (wavefront.Invalid, wavefront.AlreadySaved) as error:  # The writer can go on after both.
            outcome = error
        print(f"  {row}: {outcome!r}")


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}) as cluster:
        print("first run, which ends before it stores its place:")
        job(cluster, lambda: None)
        print("second run:")
        leader = cluster.leader()
        job(cluster, lambda: CONTROL or cluster.kill(leader))
        return 101, wavefront.Client(cluster.http).read("m").get("m", int)


run(main)
