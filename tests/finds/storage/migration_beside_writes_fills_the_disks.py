"""One migration stops checkpoints and then writes for good, on disks with room for 3.5 times the state. The manual asks for 3.

Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Three nodes on a tmpfs each hold 16 MB of state, which the writes do not touch. `book` is migrated to `book_v2`. The control leaves
that out. With --restart all nodes are restarted at the end.
"""

from lib import *

own_mounts()

KEYS, TIMES = int(os.environ.get("KEYS", 20000)), float(os.environ.get("TIMES", 3.5))
STATE = KEYS * 790


def books(kind):
    return {
        "sources": [{"name": f"m/{i}", "merge": "sum"} for i in range(4)] + [{"name": "other", "merge": "sum"}],
        "reactors": [{"name": f"b/{i}", "kind": kind, "inputs": [f"m/{i}"]} for i in range(4)],
    }


def update(source, key):
    return {"source": source, "key": key, "value": 7 * random.getrandbits(40) + 1}


def test(control):
    disk = int(STATE * TIMES)
    c = Cluster(3, [], books("book"), prepare=small_disk(disk))
    for seq, first in enumerate(range(0, KEYS, 250), 1):
        rows = [update(f"m/{i}", key) for i in range(4) for key in range(first, first + 250)]
        if not c.write("fill", seq, rows):
            raise CannotRun("the state was not written")
    command = [c.program, "backup", c.dir + "/backup", "--http", f"127.0.0.1:{c.ports[0][1]}"]
    subprocess.run(command, check=True, capture_output=True, timeout=30)
    log("a backup has", os.path.getsize(c.dir + "/backup"), "bytes, and a disk", disk)
    saved = [now()]

    def trickle():
        for seq in range(1, 10**6):
            while not c.write("gw", seq, [update("other", 0) for _ in range(300)]):
                pass
            saved.append(now())
            sleep(0.02)

    threading.Thread(target=trickle, daemon=True).start()
    if not control:
        log("the change:", str(c.request(0, "POST", "/v1/graph", {"graph": books("book_v2")}, timeout=40))[:130])
    end, seen = now() + 55, []
    while now() < end and now() - saved[-1] < 15:
        sleep(1)
        status = c.status(0)
        is_full = all(node["disk_failing"] for node in status["nodes"])
        seen = seen + [status["checkpoint_wave"]] if is_full else []
        if len(seen) > 1 and seen[-1] == seen[0] and len(seen) < 25:
            end = max(end, now() + 1)
    if "--restart" in sys.argv:
        c.kill(*c.members)
        for i in c.members:
            c.start(i)
        sleep(60)
    c.show()
    if now() - saved[-1] >= 15 or (len(seen) >= 25 and seen[-25] == seen[-1]):
        return f"expected room. Got full disks and no checkpoint for {len(seen)} s; last write {now() - saved[-1]:.0f} s ago"


main(test)
