#!/usr/bin/env python3
# Uses changes/lib.py. Needs the program of reactors.rs. Usage: SCRIPT PROGRAM [--control]
# One reactor takes 250 ms a run, however much is written. Writers whose names share a holder (a token, or 'gw:') get a
# part of the rate that the cluster carries. The control's names have no colon.
import threading

from lib import *

DELAY, BATCH, RUN_MS = "10..10", int(os.environ.get("BATCH", 2500)), int(os.environ.get("RUN_MS", 250))
PREFIX = "gw-" if CONTROL else "gw:"
WRITERS, SOURCES, WARM_S, SECONDS = 120, 200, 8, 20
popen = subprocess.Popen


def test() -> int:
    extra, settings = [reactor("slowly", "unruly", ["slow"], salt=0)], ["ingest_shards=0"]
    subprocess.Popen = lambda words, **more: popen([*words, "--link-delay-ms", DELAY], **more)
    reactors = [reactor(f"t{i}", "total", [f"s{i}"]) for i in range(SOURCES)] + extra
    sources = [source("slow")] + [source(f"s{i}", merge="sum_by_key") for i in range(SOURCES)]
    c = Cluster(sources, reactors, settings=settings)
    began, done, refusals = time.time() + 1, [], []

    def write(k: int) -> None:
        "One batch a second."
        updates = [{"source": f"s{i % SOURCES}", "key": i, "value": 1} for i in range(BATCH)]
        updates = json.dumps([*updates, {"source": "slow", "value": 1000 + RUN_MS + k % 7}])
        for seq in range(1, SECONDS + 1):
            time.sleep(max(0, began + seq - 1 + k / WRITERS - time.time()))
            body = '{"writer":"%s%d","seq":%d,"updates":%s}' % (PREFIX, k, seq, updates)
            while time.time() < began + SECONDS + 1 and (code := c.request(k % 3, "POST", "/v1/write", body)[0]) != 200:
                refusals.append((time.time() - began, code))
                time.sleep(0.05)
            done.append(time.time() - began)

    threads = [threading.Thread(target=write, args=(k,)) for k in range(WRITERS)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    rate = sum(WARM_S <= at < SECONDS for at in done) * BATCH // (SECONDS - WARM_S)
    refused = sum(at >= WARM_S and code == 429 for at, code in refusals)
    print(f"after {WARM_S} s: {rate} of {WRITERS * BATCH} updates a second were saved, with {refused} times 429")
    return judge("90% of the load is carried", True, rate >= 0.9 * WRITERS * BATCH)


main(test)
