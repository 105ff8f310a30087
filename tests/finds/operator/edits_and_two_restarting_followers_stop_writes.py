"""With ingest shards and slow disks, edits in a row still stop all writes for over 5 s while two of five nodes keep restarting.

Usage: edits_and_two_restarting_followers_stop_writes.py PROGRAM [--control]. Uses operator/lib.py, and cc. Two shards, links of 20 ms, and each sync takes 150 ms (MS) longer.
Two followers restart in turn, one every 0.5 s (EVERY). The leader and two followers are well throughout, and take the writes. The control has no shards.
"""

from lib import *

SLOW = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
int fdatasync(int fd) { usleep(MS * 1000); return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd); }
"""


def test(program: str, control: bool) -> str | None:
    cluster = Cluster(program, 5, [] if control else ["ingest_shards=2"])
    slow = cluster.root + "/slow.so"
    build = ["cc", "-shared", "-fPIC", f"-DMS={os.environ.get('MS', 150)}", "-o", slow, "-xc", "-", "-ldl"]
    subprocess.run(build, input=SLOW, text=True, check=True)
    os.environ["LD_PRELOAD"] = slow
    Node.flags = ["--link-delay-ms", "20..20"]
    cluster.found({"sources": [{"name": "x", "merge": "sum"}], "reactors": []})
    acks, refusals, edits, leader = [], [], [], cluster.leader()
    restarting = [node for node in cluster.nodes if node is not leader][:2]

    def write(node):
        for seq in itertools.count(1):
            body = {"writer": node.name, "seq": seq, "updates": [{"source": "x", "value": 1}]}
            while (answer := call(node.http, "POST", "/v1/write", body))[0] != 200:
                refusals.append((time.time(), node.name, answer))
                time.sleep(0.02)
            acks.append(time.time())

    def change():
        for weight in itertools.count(1):
            body = {"edit": {"reactors": [reactor("y", "linear", ["x"], weights=[weight])]}}
            if call(leader.http, "POST", "/v1/graph", body, timeout=20)[0] == 200:
                edits.append(time.time())

    for node in set(cluster.nodes) - set(restarting):
        threading.Thread(target=write, args=(node,), daemon=True).start()
    if not until(lambda: len(acks) > 10, 15):
        raise CannotRun("no writes before the edits")
    began = time.time()
    threading.Thread(target=change, daemon=True).start()
    for node in itertools.takewhile(lambda _: time.time() < began + 32, itertools.cycle(restarting)):
        node.stop().start()
        time.sleep(float(os.environ.get("EVERY", 0.5)))
    times = [began, *sorted(it for it in acks if it > began), time.time()]
    start, end = max(itertools.pairwise(times), key=lambda pair: pair[1] - pair[0])
    if os.environ.get("VERBOSE"):
        for at, *what in sorted([*refusals, *((at, "edit") for at in edits)], key=lambda it: it[0]):
            if start < at < end:
                print(f"{at - start:.1f}", *what)
        print(time.strftime("%T", time.gmtime(start)), leader.log(999))
    print(f"{len(edits)} edits and {len(times) - 2} writes in 32 s, and none for {end - start:.1f} s")
    if cluster.leader() is not leader:
        return print("the leader changed, so this run shows nothing")
    return "writes were starved" if end - start > 5 else None


main(test)
