#!/usr/bin/env python3
"""A named sink that commits nothing must keep its history when that fills the disks. Writes stop, and say why.

Needs Linux, Python 3.9, and root or user namespaces. Three nodes have default settings and disks of 24 MB, and over
twice that would be needed. All restart while writes are refused. The control commits after each batch.
STATE=1: a fifth of each disk is state, and the sink catches up where it is otherwise dropped.
QUIET=1: the sink is connected, and none of its signals changes. It has nothing to commit, so writes must go on.
OTHERS=1: while writes are refused, another program takes the rest of each disk for 3 s.
"""

# Also: STATE=1
# Also: QUIET=1
# Also: OTHERS=1
from lib import *

own_mounts()
STATE, QUIET = "STATE" in os.environ, "QUIET" in os.environ
BATCHES = 100


def batch(seq: int) -> "list[dict]":
    first = seq % 16 * 20000 if STATE else 0
    return [{"source": "k/0", "key": first + key, "value": random.getrandbits(56)} for key in range(20000)]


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
    if QUIET:
        threading.Thread(target=lambda: list(c.frames(0, "signals=v/acc&sink=billing", 60)), daemon=True).start()
    seq, cause = next(((seq, it) for seq in range(1, BATCHES) if (it := refusal(seq))), (BATCHES, None))
    log(f"batch {seq}: {cause}. In use, in MB:", [c.used(i) >> 20 for i in c.members])
    if control or QUIET:
        return cause and f"expected: writes go on. Got: {cause}"

    if "OTHERS" in os.environ:
        others = [f"{c.dir}/n{i}/other" for i in c.members]
        for path in others:
            subprocess.run(["dd", "if=/dev/zero", f"of={path}", "bs=64k"], capture_output=True)
        sleep(3)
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
    if STATE:
        commit(c.status(0)["saved_wave"])
    elif c.request(0, "DELETE", "/v1/sinks/billing")[0] != 200:
        return "expected: the sink can be dropped. Got: it cannot"
    if not all(c.write("later", later, batch(later), 10) for later in range(1, 6)):
        return "expected: writes go on once the sink has let go. Got: they do not"


main(test)
