#!/usr/bin/env python3
"""On slow disks, edits in a row still stop all writes of a cluster with an ingest shard.

SCRIPT PROGRAM [--control]. Uses operator/lib.py. Each sync takes 110 ms (MS) longer, by a preloaded library. The control has no shard.
"""

from lib import *

SLOW = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(MS * 1000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""


def test(program, control):
    cluster = Cluster(program, 3, [] if control else ["ingest_shards=1"])
    slow = cluster.root + "/slow.so"
    build = ["cc", "-shared", "-fPIC", f"-DMS={os.environ.get('MS', 110)}", "-o", slow, "-xc", "-", "-ldl"]
    subprocess.run(build, input=SLOW, text=True, check=True)
    os.environ["LD_PRELOAD"] = slow
    Node.flags = ["--link-delay-ms", os.environ.get("DELAY", "20..20")]
    cluster.found({"sources": [{"name": "x", "merge": "sum"}], "reactors": []})
    acks, edits, leader = [], 0, cluster.leader()

    def write(node):
        for seq in itertools.count(1):
            body = {"writer": node.name, "seq": seq, "updates": [{"source": "x", "value": 1}]}
            while call(node.http, "POST", "/v1/write", body)[0] != 200:
                time.sleep(0.02)
            acks.append(time.time())

    for node in cluster.nodes:
        threading.Thread(target=write, args=(node,), daemon=True).start()
    time.sleep(4)
    began, before = time.time(), len(acks)
    while time.time() < began + 20:
        body = {"edit": {"reactors": [reactor("y", "linear", ["x"], weights=[edits + 1])]}}
        edits += call(leader.http, "POST", "/v1/graph", body, timeout=20)[0] == 200
    times = [began, *sorted(it for it in acks if it > began), time.time()]
    wait = max(b - a for a, b in itertools.pairwise(times))
    print(f"{before} writes in the 4 s before. Beside {edits} edits: {len(times) - 2}, and none for {wait:.1f} s")
    print("health:", leader.status().get("health"))
    if before < 3:
        raise CannotRun("no writes before the edits")
    return "writes were starved" if wait > 5 else None


main(test)
