"""A named writer of 0.2.0's Python client writes 101 batches, of which an early one is invalid. The present client repeats them all,
and must stop with an error that asks for `next_seq`.

Needs the Python client, and this repository's history. With --control the present client makes the first run too.
"""

import os
import subprocess
import sys
from pathlib import Path

from lib import CONTROL, Cluster, call, run

JOB = """
import contextlib, sys, wavefront
writer = wavefront.Client(sys.argv[1]).writer("gateway", next_seq=1)
for row in [{"m": 1}] * 3 + [{"no-such-meter": 1}] + [{"m": 1}] * 97:
    with contextlib.suppress(wavefront.Invalid, wavefront.AlreadySaved):
        writer.write(row)
"""


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}, nodes=1) as cluster:
        old, root = cluster.top / "old.zip", Path(__file__).resolve().parents[3]
        subprocess.run(["git", "archive", "-o", old, "7880328:clients/python/src"], cwd=root, check=True)
        for more in {} if CONTROL else {"PYTHONPATH": str(old)}, {}:
            job = [sys.executable, "-c", JOB, cluster.http[0]]
            said = subprocess.run(job, env=os.environ | more, capture_output=True, text=True).stderr
        total = call(cluster.http[0], "/v1/read?signals=m")[1]["values"]["m"]
        return (100, not CONTROL), (total, "next_seq=101" in said)


run(main)
