#!/usr/bin/env python3
# Needs the standard program. Usage: SCRIPT PROGRAM [--control]
# A `last` source has three meters that only send dated readings (key 3 went silent a day ago), and key 9 sends one undated update.
# One edit moves the source between two `fresh_sum`s, `fresh_keys` and `stale_keys`. In the control key 9's update is dated.
from lib import *

HOUR, KINDS = 3_600_000, ("fresh_sum", "fresh_keys", "stale_keys")


def test() -> int:
    of = lambda who, has: [reactor(f"{who}_{it}", it, ["other", *["tx"] * has], ms=HOUR) for it in KINDS]
    low = reactor("undersupply", "threshold", ["b_fresh_sum"], on_below=50, off_above=60)
    c = Cluster([source("other"), source("tx")], [*of("a", 1), *of("b", 0), low])
    now = int(time.time() * 1000)
    c.write(("tx", 100, 1, now - 60_000), ("tx", 200, 2, now - 60_000), ("tx", 300, 3, now - 24 * HOUR))
    c.write(("tx", 0, 9, *[now] * CONTROL), ("other", 10))
    before = c.read("a_*")
    c.must_edit(reactors=of("a", 0) + of("b", 1))
    c.write(("tx", 0, 9, *[now + 1] * CONTROL), ("other", 10))
    after = c.read("b_*,undersupply")
    expected = {it: before[f"a_{it}"] for it in KINDS} | {"undersupply": False}
    return judge("after the move", expected, {name.removeprefix("b_"): it for name, it in after.items()})


main(test)
