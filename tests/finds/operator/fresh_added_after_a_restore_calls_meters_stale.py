"""docs/graphs.md: "an outage of the cluster makes no meter stale", and an added `fresh` "takes account of the updates that its sources have already had".

A meter reports, the cluster is backed up, and is restored 7 s later. A copy of a `stale_count` (6 s) is added. `--control` restores at once.
"""

from lib import *


def test(program, control):
    stale = lambda name: reactor(name, "stale_count", ["load"], ms=6000)
    old = Cluster(program, 1).found({"sources": [{"name": "load"}], "reactors": [stale("old")]})
    old.write("w", 1, {"source": "load", "value": 5, "at_ms": now_ms()})
    old.command("backup", old.root + "/old.wfa")
    old.stop()
    time.sleep(0 if control else 7)
    new = restored(old, program)
    assert new.ask("POST", "/v1/graph", {"edit": {"reactors": [stale("added")]}})[0] == 200
    got = new.read("old,added")
    if got["old"]:
        raise CannotRun("this run was too slow")
    return got["added"] != 0, "no stale meter", got


judged(test)
