"""A named Python job answers `Invalid` by writing the batch again without its bad update. It restarts, and repeats over 64 batches.

The refused batch took two numbers at first, and takes one in the repeat (`AlreadySaved`). So a new batch gets the receipt of an old one
and is lost. If the batches differ (--differing), the job is stuck on `Rejected`. With the client of 0.2.0 both come out right.
Needs the Python client. --control repeats fewer than 64 batches.
"""

# Also: --differing
import sys

import wavefront
from lib import CONTROL, Cluster, run

BEFORE_CRASH = 30 if CONTROL else 80
INPUT = [{"m": 1 + row * ("--differing" in sys.argv)} for row in range(100)]
INPUT[3]["no-such-meter"] = 5


def job(cluster, rows):
    """Goes on from what it last stored: row 0, and seq 1."""
    writer = wavefront.Client(cluster.http).writer("gateway", next_seq=1)
    for row in rows:
        try:
            try:
                writer.write(row)
            except wavefront.Invalid:
                writer.write({"m": row["m"]})
        except wavefront.AlreadySaved:
            pass
        except wavefront.Rejected as error:
            return print(f"  the job ends with {error!r}")


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}) as cluster:
        job(cluster, INPUT[:BEFORE_CRASH])
        job(cluster, INPUT)
        return sum(row["m"] for row in INPUT), wavefront.Client(cluster.http).read("m").get("m", int)


run(main)
