#!/usr/bin/env python3
# Uses changes/lib.py. Needs cc. Usage: SCRIPT PROGRAM [--control]
# One ingest shard, links of 50 ms, and each sync takes 40 ms longer. The gateways' valves shut, and most of Halvard's
# plain load gets 429. The control has no shard.
import tempfile
import threading

from lib import *

DELAY, BATCH, RUN_MS, PREFIX = "50..50", int(os.environ.get("BATCH", 500)), 0, "gw-"
SLOW = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(MS * 1000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""
WRITERS, SOURCES, WARM_S, SECONDS = 120, 200, 8, 20
popen = subprocess.Popen


def test() -> int:
    folder = tempfile.TemporaryDirectory()
    os.environ["LD_PRELOAD"], ms = "", os.environ.get("SYNC_MS", 40)
    build = ["cc", "-shared", "-fPIC", f"-DMS={ms}", "-o", folder.name + "/slow.so", "-xc", "-", "-ldl"]
    subprocess.run(build, input=SLOW, text=True, check=True)
    os.environ["LD_PRELOAD"] = folder.name + "/slow.so"
    extra, settings = [], [f"ingest_shards={int(not CONTROL)}"]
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
