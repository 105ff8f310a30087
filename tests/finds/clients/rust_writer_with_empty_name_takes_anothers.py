"""A Rust writer whose name is empty, as from a setting that was left out, writes under the name of a writer that was dropped.

It gets that writer's receipt for a batch that is not saved. PROGRAM is driver.rs, built. --control gives it a name.
"""

import json
import subprocess
import time

from lib import CONTROL, PROGRAM, Cluster, call, run


def main():
    with Cluster({"sources": [{"name": "m", "merge": "sum"}]}, nodes=1) as cluster:
        rust = cluster.spawn(
            [PROGRAM, "client", *cluster.http], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        order = lambda it: print(json.dumps(it), file=rust.stdin, flush=True)
        order({"resolve": "m"})
        rust.stdout.readline()
        receipts = 0
        for name in "first", "second" if CONTROL else "":
            order({"writer": {"id": 1, "name": name, "next_seq": 1}})
            order({"send": {"writer": 1, "tag": 1, "updates": [["m", 0, 1]]}})
            print(repr(name), outcome := json.loads(rust.stdout.readline()))
            receipts += "wave" in outcome
            order({"leave": 1})
            time.sleep(0.3)
        return receipts, call(cluster.http[0], "/v1/read?signals=m")[1]["values"]["m"]


run(main)
