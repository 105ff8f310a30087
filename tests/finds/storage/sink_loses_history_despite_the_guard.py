#!/usr/bin/env python3
"""A named sink loses its history by an ordinary event, though writes are to stop before that.

Imports lib.py of tests/finds/storage. Needs the program of reactors.rs, and root or user namespaces. Usage: SCRIPT PROGRAM [--control]
Default settings. A sink commits once. The control leaves the event out, and waits as long as it mostly takes.
EVENT=reboot: writes are refused for the sink, and then one follower of three is rebooted.
EVENT=leaders: likewise, and then the leader is killed and started again, up to 12 times. This has held.
EVENT=migrate: half of each disk is in use, and the reactors are migrated.
EVENT=drain: half of each disk is in use, and five nodes are drained to three.
Those two may be refused in the sink's name, and must then succeed once it has committed.
"""
# Also: EVENT=migrate
# Also: EVENT=drain

from lib import *

own_mounts()
EVENT = os.environ.get("EVENT", "reboot")
NODES, KEYS, TIMES = {
    "reboot": (3, 2500, 5),
    "leaders": (3, 10000, 5),
    "migrate": (3, 10000, 6),
    "drain": (5, 5000, 6),
}[EVENT]
DISK = KEYS * 1020 * TIMES


def books(kind: str) -> dict:
    graph = Books.graph(kind)
    graph["sources"].append({"name": "x", "merge": "sum"})
    return graph


def row(book: int, key: int) -> dict:
    return {"source": f"m/{book}", "key": key, "value": 7 * random.getrandbits(36) + 1}


def test(control: bool) -> "str | None":
    c = Cluster(NODES, [], books("book"), prepare=small_disk(DISK))
    percent = lambda: max(c.used(i) for i in c.members) * 100 // DISK
    is_lost = lambda: c.status(0).get("sinks_without_history")
    for seq, first in enumerate(range(0, KEYS, 250), 1):
        if not c.write("fill", seq, [row(book, key) for book in range(4) for key in range(first, first + 250)]):
            raise CannotRun("the state was not written")
    command = [c.program, "backup", c.dir + "/backup", "--http", f"127.0.0.1:{c.ports[0][1]}"]
    subprocess.run(command, check=True, capture_output=True, timeout=30)
    held = c.status(0)["saved_wave"]
    c.commit("billing", held)

    def write_until(most: int) -> str:
        "Ends when so many percent are in use, or writes have been refused for a second."
        saved = now()
        while percent() < most and not is_lost():
            rows = [row(random.randrange(4), random.randrange(KEYS)) for _ in range(20)]
            rows += [{"source": "x", "value": random.getrandbits(50)} for _ in range(KEYS * 3 // 10)]
            code, answer = c.request(0, "POST", "/v1/write", {"writer": f"w{now()}", "seq": 1, "updates": rows})
            saved = now() if code != 429 else saved
            if now() - saved > 1:
                return answer["message"][:70]
            sleep(0.02)
        return "no refusal"

    log(write_until(100 if EVENT in ("reboot", "leaders") else 52), f"at {percent()}%")
    if is_lost():
        raise CannotRun("the history went before the event")
    if EVENT == "reboot":
        if not control:
            node = next(i for i in (1, 2) if i != c.leader())
            c.kill(node), c.reboot(node), c.start(node)
        began, wave = now(), c.status(0)["saved_wave"]
        while now() - began < 75 and not is_lost():
            sleep(1)
        log(f"{(c.status(0)['saved_wave'] - wave) / (now() - began):.0f} waves a second, without any write")
    elif EVENT == "leaders":
        for count in range(1, 13):
            if not control:
                leader = c.leader()
                c.kill(leader), c.start(leader), c.whole(10)
            log(count, write_until(100), f"at {percent()}%")
            if is_lost():
                break

    def ask(path: str, body: dict) -> bool:
        "Whether it is done, and not refused for the sink."
        code, answer = c.request(0, "POST", path, body, timeout=30)
        log(path, code, answer.get("message", ""))
        if code == 429 and "billing" in str(answer):
            return False
        if code != 200:
            raise CannotRun(f"{code} {answer}")
        if "node" in body:
            c.procs[node := int(body["node"][1:])].wait(30), c.members.remove(node), sleep(3)
        return True

    events = {
        "migrate": [("/v1/graph", {"graph": books("book_v2")})],
        "drain": [("/v1/drain", {"node": "n4"}), ("/v1/drain", {"node": "n3"})],
    }
    refused = [event for event in events.get(EVENT, []) if not control and not ask(*event)]
    sleep(3)
    code, answer = c.request(0, "GET", f"/v1/read?signals=x&wave={held}", timeout=10)
    if code not in (200, 410):
        raise CannotRun(f"{code} {answer}")
    if code == 410:
        return f"expected: wave {held}, which the sink holds. Got: {answer}"
    for event in refused:
        began = now()
        while not ask(*event):
            if now() - began > 15:
                return "expected: it is done once the sink has caught up. Got: it is still refused"
            c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": c.status(0)["saved_wave"]})
            sleep(0.5)
    return None


main(test)
