"""changes.md: a change "is all or nothing". A keyed reactor takes 16 s for one wave, at 20 ms for each key.
Meanwhile an edit would remove it, and add a reactor from a date whose updates were never kept. The edit is refused,
but has got the reactor quarantined by then.

PROGRAM is checks/program. In the control the edit only adds that reactor.
"""

from lib import *

METERS = 800


def test() -> int:
    c = Cluster(
        [source("work"), source("use", per="meter"), source("other")],
        [reactor("slow", "slow", ["use", "work"], "meter")],
        nodes=1,
        settings=["reactor_timeout_ms=500"],
        keys={"meter": {"expected": METERS, "retain_days": 30, "parts": 1}},
    )
    c.write(("other", 1), *(("use", 0, key) for key in range(METERS)))
    c.read("slow")
    c.write(("work", 20))
    removed = [] if CONTROL else ["slow"]
    code, answer = c.edit(remove=removed, drop_state=removed, reactors=[reactor("new", "total", ["other"])], from_ms=0)
    if code != 400:
        raise CannotRun(f"the edit got {code} {answer}")
    return judge("a key after the refused edit", {"keys": {"7": 20}}, c.read("slow", keys=7, seconds=60)["slow"])


main(test)
