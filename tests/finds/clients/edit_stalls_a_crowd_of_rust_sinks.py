"""1,500 Rust sinks each follow one meter by `m/N/*`, and `alarm`. After a small edit of the graph they get the next write late.

PROGRAM is driver.rs, built. --control has them name the meter's signals without `*`.
"""

import json
import resource
import subprocess
import threading
import time

from lib import CONTROL, PROGRAM, Cluster, call, run

METERS, SINKS = 200_000, 1500
GRAPH = {"sources": [{"name": "alarm"}] + [{"name": f"m/{i}/wh"} for i in range(METERS)]}


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(GRAPH) as cluster:
        rust = cluster.spawn(
            [PROGRAM, "client", *cluster.http], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        seen = {value: set() for value in range(4)}

        def listen():
            for line in rust.stdout:
                it = json.loads(line)
                seen[it["frame"]["values"]["alarm"]].add(it["tag"])

        def wait_for(value):
            started = time.time()
            while len(seen[value]) < SINKS and time.time() < started + 45:
                time.sleep(0.02)
            return time.time() - started

        def write(value):
            while (
                call(
                    cluster.http[0],
                    "/v1/write",
                    {"writer": "w", "seq": value, "updates": [{"source": "alarm", "value": value}]},
                )[0]
                != 200
            ):
                time.sleep(0.05)
            return wait_for(value)

        threading.Thread(target=listen, daemon=True).start()
        for i in range(SINKS):
            sink = {
                "tag": 7 * i + 6,
                "patterns": ["alarm", f"m/{i}/{'wh' if CONTROL else '*'}"],
                "keys": [],
                "every": False,
                "frames": 99,
                "nap_ms": 0,
            }
            print(json.dumps({"sink": sink}), file=rust.stdin, flush=True)
            time.sleep(0.005)
        wait_for(0)
        time.sleep(2)
        before = write(1)
        assert before < 2, "the machine is too slow even without the edit"
        cluster.edit({"sources": [{"name": "one-more"}]})
        after = write(2)
        print(
            f"all sinks had a write {before:.2f} s after its receipt; after the edit, {len(seen[2])} had one after {after:.2f} s"
        )
        return "within 2 s", "within 2 s" if after <= 2 else f"after {after:.1f} s"


run(main)
