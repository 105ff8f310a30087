#!/usr/bin/env python3
"""A named sink that commits nothing must keep its history when that fills the disks. Writes stop, and say why.

Needs Linux, Python 3.9, and root or user namespaces. Three nodes have default settings and disks of 24 MB, and over
twice that would be needed. All restart while writes are refused. The control commits after each batch, and its state fits.
STATE=fifth: a fifth of each disk is state, and the sink catches up and keeps up where it is otherwise dropped.
STATE=1: likewise, but the state grows to half. Writes may then be refused for that, and must go on once there is room.
STATE=once: as STATE=1, but the sink commits once, and writes must then go on with no more room.
QUIET=1: the sink is connected, and none of its signals changes. It has nothing to commit, so writes must go on.
It gets the next change, also when it connects again. A reader of other signals under its name gets 410, and skips nothing.
LIMIT=1: `history_disk_bytes` is 2 MB, so writes go first. The sink's history goes, as the status says.
OTHERS=1: while writes are refused, another program takes the rest of each disk for 3 s. OTHERS=15: for 15 s.
"""

# Also: STATE=fifth
# Also: STATE=1
# Also: STATE=once
# Also: QUIET=1
# Also: OTHERS=1
# Also: OTHERS=15
# Also: LIMIT=1
from lib import *

own_mounts()
STATE, QUIET = os.environ.get("STATE"), "QUIET" in os.environ
if STATE in ("1", "once") and "--control" in sys.argv:
    STATE = "fifth"
BATCHES = 100


def batch(seq: int) -> "list[dict]":
    first = seq % {None: 1, "fifth": 6, "1": 16, "once": 16}[STATE] * 20000
    return [{"source": "k/0", "key": first + key, "value": random.getrandbits(56)} for key in range(20000)]


def untold_loss(c: Cluster, wave: int) -> "str | None":
    "The sink's wave must be gone, and both the status and the log must name the sink."
    began = now()
    while c.status(0).get("sinks_without_history") != ["billing"]:
        if now() - began > 10:
            return f"expected: the sink is listed as without history. Got: {c.status(0)}"
        sleep(0.1)
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={wave}", timeout=10)
    if code != 410 or c.status(0)["history_wave"] <= wave:
        return f"expected: 410 for wave {wave}. Got: {code} {answer}"
    if not any("sink_history_gone" in c.tail(i, 1 << 30) for i in c.members):
        return "expected: a warning. Got: none"
    return None


def with_a_limit(control: bool) -> "str | None":
    c = Cluster(3, [] if control else ["history_disk_bytes=2000000"])
    first = c.write("w", 1, [{"source": "acc", "value": 1}])["wave"]
    c.commit("billing", first)
    for seq in range(2, 200):
        if not c.write("w", seq, [{"source": "acc", "value": random.getrandbits(40)} for _ in range(10000)], 10):
            return f"expected: writes go first. Got: batch {seq} is refused"
    if any("sink_stops_writes" in c.tail(i, 1 << 30) for i in c.members):
        return "expected: writes go first. Got: some were refused for the sink"
    if not control:
        return untold_loss(c, first)
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={first}", timeout=10)
    return None if code == 200 else f"expected: wave {first}, which the sink holds. Got: {code} {answer}"


def test(control: bool) -> "str | None":
    c = Cluster(3, [], prepare=small_disk(24 << 20))

    def commit(wave: int) -> None:
        if c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": wave}, timeout=10)[0] != 200:
            raise CannotRun("no commit")

    def refusal(seq: int) -> "str | None":
        "Sends a batch until it is saved, or has been refused for 3 s in the sink's name."
        body, began, named = json.dumps({"writer": "w", "seq": seq, "updates": batch(seq)}), now(), None
        while now() - began < 20:
            code, answer = c.request(seq % 3, "POST", "/v1/write", body)
            if code == 200:
                if control:
                    commit(answer["wave"])
                return None
            named = (named or now()) if code == 429 and "billing" in str(answer) else None
            if named and now() - named > 3:
                break
            sleep(0.1)
        return f"{code} {answer}"

    first = c.write("first", 1, [{"source": "acc", "value": 1}])["wave"]
    commit(first)
    frames: list[tuple[int, dict]] = []
    if QUIET:
        read = lambda: [frames.append(it) for it in c.frames(0, "signals=v/acc&sink=billing", 60)]
        threading.Thread(target=read, daemon=True).start()
    seq, cause = next(((seq, it) for seq in range(1, BATCHES) if (it := refusal(seq))), (BATCHES, None))
    log(f"batch {seq}: {cause}. In use, in MB:", [c.used(i) >> 20 for i in c.members])
    if control or (QUIET and cause):
        return cause and f"expected: writes go on. Got: {cause}"
    if QUIET:
        wave, began = c.write("first", 2, [{"source": "acc", "value": 2}])["wave"], now()
        changes = lambda: [(code, it.get("wave"), it.get("values")) for code, it in frames if it.get("values") != {}]
        while not changes() and now() - began < 10:
            sleep(0.1)
        if changes() != [(200, wave, {"v/acc": 3})]:
            return f"expected: the sink gets the change of wave {wave}, and no other. Got: {changes()}"
        if c.status(0)["history_wave"] <= first or c.status(0)["sinks_without_history"]:
            return f"expected: old history goes, and the sink loses none. Got: {c.status(0)}"
        c.kill(*c.members), [c.start(i) for i in c.members], c.whole(30)
        again = (it for it in c.frames(1, "signals=v/acc&sink=billing", 10) if it[1].get("values") != {})
        code, frame = next(again, (0, {}))
        if (code, frame.get("wave"), frame.get("values")) != (200, wave, {"v/acc": 3}):
            return f"expected: the change of wave {wave}, which it has not committed. Got: {code} {frame}"
        other = next(c.frames(1, "signals=v/sum&sink=billing", 10), (0, {}))
        return None if other[0] == 410 else f"expected: 410 for other signals. Got: {other}"

    if "OTHERS" in os.environ:
        others = [f"{c.dir}/n{i}/other" for i in c.members]
        for path in others:
            subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=64k"], capture_output=True)
        sleep(max(3, int(os.environ["OTHERS"])))
        for path in others:
            os.remove(path)
    c.kill(*c.members)
    for i in c.members:
        c.start(i)
    if c.whole(30) is None:
        return "expected: the nodes come back. Got: they do not"
    code, answer = c.request(0, "GET", f"/v1/read?signals=v/acc&wave={first}", timeout=10)
    if code != 200:
        return f"expected: wave {first}, which the sink holds. Got: {code} {answer}"
    if not (cause and cause.startswith("429") and "billing" in cause and "drop_sink" in cause):
        return f"expected: 429, with the sink and the remedy. Got: {cause}"
    if STATE == "once":
        commit(c.status(0)["saved_wave"])
    elif STATE:
        # The checkpoint that follows leaves its first commit behind, which then stops writes again.
        def keep_up() -> None:
            while True:
                c.request(0, "POST", "/v1/sinks/billing/commit", {"wave": c.status(0).get("saved_wave", first)})
                sleep(0.5)

        threading.Thread(target=keep_up, daemon=True).start()
    elif c.request(0, "DELETE", "/v1/sinks/billing")[0] != 200:
        return "expected: the sink can be dropped. Got: it cannot"
    for later in range(1, 6):
        updates = batch(later)
        if c.write("later", later, updates, 10):
            continue
        code, answer = c.request(0, "POST", "/v1/write", {"writer": "later", "seq": later, "updates": updates})
        if STATE != "1" or code != 429 or "give them more room" not in str(answer):
            return f"expected: writes go on once the sink has let go. Got: {code} {answer}"
        for path in c.mounts:
            subprocess.run(["mount", "-o", f"remount,size={64 << 20}", path], check=True)
        if not c.write("later", later, updates, 10):
            return "expected: writes go on once there is room. Got: they do not"


main(with_a_limit if "LIMIT" in os.environ else test)
