#!/usr/bin/env python3
"""A drain gets past the check for a named sink's room, and then costs that history or stalls the cluster.

Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings, disks of 24 MB, a state of under 3 MB. A sink commits once. Nothing is written after the drain is asked for.
EVENT=leader: four nodes, 58% in use. The leader is restarted, and the drain is asked for meanwhile. The control waits 5 s.
EVENT=dead: six nodes, 58% in use. Two are dead, and a third is drained. The control drains none.
EVENT=evict: four nodes, 33% in use. One dies and is evicted after 3 s, which nothing can refuse. The control kills none.
EVENT=plain: four nodes, 38% in use, and no fault. The control has 8%. PERCENT=30 has 30%.
"""
# Also: EVENT=dead
# Also: EVENT=evict
# Also: EVENT=leader
# Also: PERCENT=30

from lib import *

own_mounts()
EVENT, DISK = os.environ.get("EVENT", "plain"), 24 << 20
NODES, PERCENT = {"leader": (4, 58), "dead": (6, 58), "plain": (4, 38), "evict": (4, 33)}[EVENT]
PERCENT, WATCH = int(os.environ.get("PERCENT", PERCENT)), int(os.environ.get("WATCH", 45))


def test(control: bool) -> "str | None":
    books = Books.graph("book")
    books["sources"].append({"name": "x", "merge": "sum"})
    c = Cluster(NODES, ["evict_after_s=3"] if EVENT == "evict" else [], books, prepare=small_disk(DISK))
    percents = lambda: [c.used(i) * 100 // DISK for i in c.members]
    held = c.write("w", 1, [{"source": "x", "value": 1}])["wave"]
    c.commit("billing", held)
    seq = 1
    while sorted(percents())[NODES // 2] < (8 if control and EVENT == "plain" else PERCENT):
        rows = [
            {"source": f"m/{i % 4}", "key": random.randrange(3000), "value": 7 * random.getrandbits(36) + 1}
            for i in range(1000)
        ]
        seq += 1
        if not c.write("w", seq, rows + [{"source": "x", "value": random.getrandbits(44)} for _ in range(1000)]):
            raise CannotRun("no write")
        sleep(0.02)
    sleep(2)
    log("in use, in percent:", percents())
    leader = c.leader()
    asked, leaver, *others = (i for i in c.members if i != leader)
    if EVENT == "leader":
        c.kill(leader), c.start(leader), sleep(5 if control else 0)
    elif EVENT == "dead":
        c.kill(*others[:2]), sleep(2)
    elif EVENT == "evict":
        if not control:
            c.kill(leaver), c.members.remove(leaver)
        sleep(int(os.environ.get("WATCH", 7)))
        log(percents(), c.status(asked).get("problems"))
        code, answer = c.request(asked, "GET", f"/v1/read?signals=x&wave={held}", timeout=10)
        return None if code == 200 else f"expected: the sink's wave {held}. Got: {code} {answer}"
    answers = []

    def drain() -> None:
        while not answers or answers[-1][0] == 503:
            answers.append(c.request(asked, "POST", "/v1/drain", {"node": f"n{leaver}"}, timeout=WATCH + 5))

    if not (control and EVENT == "dead"):
        threading.Thread(target=drain, daemon=True).start()
    began, unready_s, last = now(), 0, None
    while now() - began < WATCH and not (answers and answers[-1][0] != 503):
        sleep(1)
        status = c.status(asked)
        unready_s += not status.get("ready")
        seen = (status.get("ready"), [it[:45] for it in status.get("problems", [])])
        if seen != last:
            log(percents(), *(last := seen))
    sleep(3)
    log("the drain:", answers[-1:] or "no answer", percents())
    code, answer = c.request(asked, "GET", f"/v1/read?signals=x&wave={held}", timeout=10)
    if code != 200 or unready_s > 5:
        return f"expected: service, and the sink's wave {held}. Got: {unready_s} s without service, and {code} {answer}"
    if (not answers or answers[-1][0] == 503) and not (control and EVENT == "dead"):
        write = c.request(
            asked, "POST", "/v1/write", {"writer": "z", "seq": 1, "updates": [{"source": "x", "value": 1}]}
        )
        return f"expected: the drain is done or refused. Got: neither in {WATCH} s, and a write gets {write}"
    return None


main(test)
