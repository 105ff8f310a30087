"""A named Python writer repeats more than 64 batches after a restart, and one of the early ones was invalid. No fault.

The invalid batch now gets 409 already_saved and takes a number, so all later batches move up by one.
Needs the Python client. --control leaves the invalid batch out.
"""

import wavefront
from lib import CONTROL, Cluster, run

# A counter of events: each is one more.
INPUT = [{"m": 1}] * 3 + [{"no-such-meter": 1}] * (not CONTROL) + [{"m": 1}] * 97


def job(cluster):
    writer = wavefront.Client(cluster.http).writer("gateway", next_seq=1)
    for row in INPUT:
        try:
            writer.write(row)
        except (wavefront.Invalid, wavefront.AlreadySaved) as error:  # The writer can go on after both.
            if "m" not in row:
                print(f"  {row}: {error!r}")
        except wavefront.Rejected as error:
            return print(f"  {row}: {error!r}")


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}, nodes=1) as cluster:
        for title in "first run, which ends before it stores its place:", "second run:":
            print(title)
            job(cluster)
        return 100, wavefront.Client(cluster.http).read("m").get("m", int)


run(main)
